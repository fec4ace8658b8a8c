"""Extracts the commands from the `sh` blocks of the manual."""

import re
import shlex


def read_shell_lines(page):
    """Return the words of each command in `page`, without comments."""
    blocks = re.findall(r"```(?:sh|bash|shell)\n(.*?)```", page.read_text(), re.DOTALL)
    lines = "".join(blocks).replace("\\\n", " ").splitlines()
    return [words for line in lines if (words := shlex.split(line, comments=True))]


def is_fedlabel_command(words):
    return words[0] in ("fedlabel", "./run")
