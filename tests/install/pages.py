"""Reads Markdown pages.

docs/internals/development.md lists the marks that may follow a code block's language.
"""

import re
from dataclasses import dataclass

from markdown_it import MarkdownIt


@dataclass
class Block:
    language: str
    marks: dict
    text: str
    place: str


def tokens_of(page):
    return MarkdownIt().enable("table").parse(page.read_text())


def blocks_of(page):
    blocks = []
    for token in tokens_of(page):
        if token.type == "fence":
            language, *marks = token.info.split() or [""]
            blocks.append(Block(language, dict(mark.partition("=")[::2] for mark in marks), token.content,
                                f"{page}:{token.map[0] + 1}"))
    return blocks


def spans_of(page):
    return [span for token in tokens_of(page) for span in token.children or []]


def anchors_of(page):
    tokens = tokens_of(page)
    titles = [title.content for start, title in zip(tokens, tokens[1:]) if start.type == "heading_open"]
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}
