"""Every relative link of the manual names an existing file, and an existing heading in it."""

import re

import pytest

from tests.support.commands import REPOSITORY

PAGES = [
    REPOSITORY / "README.md",
    REPOSITORY / "CHANGELOG.md",
    *sorted(REPOSITORY.glob("docs/*.md")),
]


def read_prose(page):
    """Omit code blocks, in which a comment looks like a heading."""
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def is_link_valid(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def list_broken_links(page):
    links = re.findall(r"\]\(([^)\s]+)\)", read_prose(page))
    return [link for link in links if "://" not in link and not is_link_valid(page, link)]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_relative_links_resolve(page):
    assert list_broken_links(page) == []


def test_missing_files_and_headings_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# A `site`'s store\n```sh\n# comment\n```\n"
        "[1](#a-sites-store) [2](page.md) [3](missing.md) [4](page.md#missing) [5](#comment)\n"
    )
    assert list_broken_links(page) == ["missing.md", "page.md#missing", "#comment"]
