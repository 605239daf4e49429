from dataclasses import dataclass
import tagwarden as tw


class Guard(tw.Federate):
    """In a seat: answers each pose with the speed limit that is in force."""

    @dataclass
    class State:
        limit: int = 10

    state: State
    pose = tw.Input(int)
    limit = tw.Input(int)
    speed = tw.Output(int)

    @tw.on(limit)
    def note(self, limit: int) -> None:
        self.state.limit = limit

    @tw.on(pose, writes=[speed])
    def answer(self, pose: int) -> None:
        self.speed.set(self.state.limit)
