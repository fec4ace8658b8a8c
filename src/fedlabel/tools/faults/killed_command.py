"""Runs a `fedlabel` command, and kills it with SIGKILL just before its Nth side effect.

Usage: `python -m fedlabel.tools.faults.killed_command N ARGUMENTS`. A side effect is a rename, a
deletion, a signal or a network write. A kill after a random delay would mostly hit the imports.
"""

import atexit
import functools
import itertools
import os
import signal
import ssl
import sys
from collections.abc import Callable
from importlib.metadata import entry_points
from typing import Any

EFFECT_COUNT_PREFIX = "side effects: "
"""A command that was not killed ends its standard error with this text and the count."""
_AUDIT_EVENTS = {"os.rename", "os.remove", "os.rmdir", "os.kill", "http.client.send"}


def main() -> None:
    kill_index, indexes = int(sys.argv.pop(1)), itertools.count()

    def count_effect() -> None:
        if next(indexes) == kill_index:
            os.kill(os.getpid(), signal.SIGKILL)

    def count_calls(function: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(function)
        def call_function(*arguments: Any) -> Any:
            count_effect()
            return function(*arguments)

        return call_function

    sys.dont_write_bytecode = True
    sys.addaudithook(lambda event, _: count_effect() if event in _AUDIT_EVENTS else None)
    ssl.SSLObject.write = count_calls(ssl.SSLObject.write)  # type: ignore[method-assign]
    atexit.register(lambda: print(f"{EFFECT_COUNT_PREFIX}{next(indexes)}", file=sys.stderr))
    entry_points(group="console_scripts")["fedlabel"].load()()


if __name__ == "__main__":
    main()
