"""An operator who keeps asking `status`, and writes down what it says."""

import threading
import time
from pathlib import Path

from .clients import Target
from .record import Json, note


class Watcher:
    def __init__(self, target: Target, folder: Path) -> None:
        self.target, self.folder = target, folder
        self.latest: Json = {"asked_ns": 0}
        self.ended = threading.Event()
        self.thread = threading.Thread(target=self.watch, daemon=True)

    def __enter__(self) -> None:
        self.thread.start()

    def __exit__(self, *_: object) -> None:
        self.ended.set()
        self.thread.join()

    def says(self, since_ns: int, healthy: bool) -> bool:
        """Whether that is the answer to a question from after that time."""
        latest = self.latest
        return bool(latest["asked_ns"] > since_ns and latest["healthy"] == healthy)

    def watch(self) -> None:
        while not self.ended.is_set():
            self.read_status()
            self.ended.wait(0.5)

    def read_status(self) -> None:
        asked_ns = time.time_ns()
        status = self.target.ask("status")
        shards = status.get("shards", [])

        def troubled(*kinds: str) -> set[int]:
            return {shard for trouble in status.get("troubles", []) if trouble["kind"] in kinds
                    for shard in trouble["shards"]}

        # Such a shard may not lose a disk yet, but it must go on deciding.
        moving = troubled("code") - troubled(
            "unreachable", "silent_worker", "halted", "no_leader", "copy_behind", "damaged_log")
        self.latest = {
            "asked_ns": asked_ns, "healthy": bool(status.get("healthy")),
            "troubles": [trouble["text"] for trouble in status.get("troubles", [])[:5]],
            "down": [node["name"] for node in status.get("nodes", []) if not node["up"]],
            "led": [shard["id"] for shard in shards if shard["leader"]],
            "current": [shard["id"] for shard in shards if shard["copies_current"] or shard["id"] in moving],
            "quarantined": [each for shard in shards for each in shard["quarantined"]]}
        note(self.folder, "status", **self.latest)
