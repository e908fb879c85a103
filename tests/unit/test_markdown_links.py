"""Each relative link of a Markdown file names a source file, and its anchor names a heading of that file."""

from deployment import SOURCE_DIRECTORY
from markdown_links import find_broken_links


def test_relative_links_resolve():
    assert list(find_broken_links(SOURCE_DIRECTORY)) == []


def test_reports_only_broken_links(tmp_path):
    for name in "docs", "build":
        (tmp_path / name).mkdir()
    (tmp_path / "README.md").write_text("### The `log_budget` setting, in bytes")
    (tmp_path / "docs/page.md").write_text(
        "# Title\n"
        "[a](../README.md#the-log_budget-setting-in-bytes) [b](#title) [c](https://example.com) `[d](code)`\n"
        "[e](missing.md) ![f](missing.svg) [g](#missing) [h](../build)\n\n"
        "| [i](../README.md#title) |\n|---|")
    expected_urls = "missing.md", "missing.svg", "#missing", "../build", "../README.md#title"
    assert list(find_broken_links(tmp_path)) == [f"docs/page.md: {url}" for url in expected_urls]
