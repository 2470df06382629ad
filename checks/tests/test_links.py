"""The documents' links lead somewhere, and every page can be found from an index."""

import functools
import re
import subprocess
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt
from mdit_py_plugins.anchors import anchors_plugin

ROOT = Path(__file__).resolve().parents[2]
MARKDOWN = MarkdownIt("commonmark").enable("table").use(anchors_plugin, max_level=6)


def files(*patterns):
    listed = subprocess.run(["git", "ls-files", "-z", *patterns], cwd=ROOT, capture_output=True, text=True, check=True)
    return [ROOT / name for name in listed.stdout.split("\0") if name]


@functools.cache
def tokens(page):
    return [token for block in MARKDOWN.parse(page.read_text()) for token in [block, *(block.children or [])]]


def links(page):
    """The file and the heading of each link that stays within the project."""
    urls = [urlsplit(url) for token in tokens(page) if (url := token.attrGet("href") or token.attrGet("src"))]
    return [
        ((page.parent / unquote(url.path)).resolve() if url.path else page, unquote(url.fragment))
        for url in urls
        if not url.scheme
    ]


def is_there(target, heading):
    return target.exists() and (not heading or heading in {token.attrGet("id") for token in tokens(target)})


def test_every_link_leads_to_a_file_and_a_heading():
    broken = [f"{page}: {link[0]}#{link[1]}" for page in files("*.md") for link in links(page) if not is_there(*link)]
    assert broken == []


def test_every_page_that_the_code_names_is_there():
    sources = files("*.rs", "*.py", "*.ts", "*.tsx", "Makefile", "packaging")
    named = {name for path in sources for name in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", path.read_text())}
    assert named and [name for name in sorted(named) if not (ROOT / name).exists()] == []


@pytest.mark.parametrize("folder", ["docs", "journal"])
def test_every_page_is_in_an_index(folder):
    pages = files(f"{folder}/*.md")
    listed = {target for page in pages if page.name == "README.md" for target, _ in links(page)}
    assert [page for page in pages if page not in listed and page.name != "README.md"] == []
