"""Finds the relative links of Markdown files that name no file, or no heading of that file."""

from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from mdit_py_plugins.anchors.index import anchors_plugin

PARSER = MarkdownIt().enable("table").use(anchors_plugin, max_level=6)


def list_attribute_values(path: Path, *attribute_names: str) -> list[str]:
    blocks = PARSER.parse(path.read_text("utf-8-sig"))
    tokens = [token for block in blocks for token in block.children or [block]]
    return [str(token.attrs[name]) for token in tokens for name in attribute_names if name in token.attrs]


def find_broken_links(root_directory: Path) -> Iterator[str]:
    entries = [entry for entry in root_directory.glob("[!.]*") if not entry.match("build*")]
    source_paths = {path for entry in entries for path in (entry, *entry.rglob("*"))}
    anchors = {path: list_attribute_values(path, "id") for path in source_paths if path.suffix == ".md"}
    for path in sorted(anchors):
        for url in map(urlsplit, list_attribute_values(path, "href", "src")):
            target = (path.parent / unquote(url.path or path.name)).resolve()
            is_valid = target in source_paths and unquote(url.fragment) in ["", *anchors.get(target, [])]
            if not url.scheme and not is_valid:
                yield f"{path.relative_to(root_directory)}: {url.geturl()}"
