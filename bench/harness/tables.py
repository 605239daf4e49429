"""Prints figures as Markdown tables, a row at a time."""

from collections.abc import Callable

from .trial import Figures

Column = tuple[str, int, Callable[[Figures], str]]


def plain(key: str, form: str = "", scale: float = 1) -> Callable[[Figures], str]:
    return lambda row: "-" if row.get(key) is None else format(row[key] * scale if form else row[key], form)


def share(key: str) -> Callable[[Figures], str]:
    """Rounded down, so that 100% means all."""
    return lambda row: f"{row[key] * 100_000 // row['owed'] / 1000:g}%" if row["owed"] else "-"


def microseconds_each(run: Figures) -> float:
    return float(1e6 * run["cores"] / max(1, run["messages_per_second"]))


RUN: list[Column] = [
    ("shape", 8, plain("shape")), ("size", 6, plain("size")),
    ("msgs/s", 10, plain("messages_per_second", ",.0f")),
    ("on time", 7, share("on_time")), ("informed", 8, share("informed")), ("lost", 6, plain("missing")),
    ("p50 ms", 7, plain("p50_ms", ".2f")), ("p99.9", 7, plain("p999_ms", ".2f")),
    ("worst", 7, plain("max_ms", ".2f")), ("cores", 5, plain("cores", ".2f")),
    ("us/msg", 6, lambda run: f"{microseconds_each(run):.2f}"), ("MiB", 5, plain("peak_rss_mib", ".0f")),
    ("packets/s", 9, plain("packets_per_second", ",.0f")), ("MB/s", 6, plain("bytes_per_second", ".1f",
                                                                             1e-6))]


class Table:
    def __init__(self, columns: list[Column]) -> None:
        self._columns = columns
        self._print([title for title, _, _ in columns])
        self._print(["-" * (width - 1) + ":" for _, width, _ in columns])

    def add(self, row: Figures) -> None:
        self._print([show(row) for _, _, show in self._columns], row.get("failure", ""))

    def _print(self, cells: list[str], remark: str = "") -> None:
        padded = (cell.rjust(width) for cell, (_, width, _) in zip(cells, self._columns))
        print("|", " | ".join(padded), f"| {remark}".rstrip(), flush=True)


def growth(name: str, small: Figures, large: Figures, keys: list[str]) -> str:
    """A line on how much more the large run took than the small one."""
    sizes = large["size"] / small["size"]
    ratios = {key: large[key] / small[key] for key in keys if small.get(key) and large.get(key)}
    steep = " STEEP" if any(ratio > 1.25 * sizes for ratio in ratios.values()) else ""
    listed = ", ".join(f"{key} {ratio:.1f}x" for key, ratio in ratios.items())
    return f"{name} at {sizes:.3g}x the size: {listed}{steep}"
