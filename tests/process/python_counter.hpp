#pragma once

#include <string>

namespace tw::test {

/// A Python module with a counter, a `UNIT` that it reads from the file unit.txt beside it, and the `rest`.
inline std::string python_counter_with(std::string_view rest) {
  return R"(
from dataclasses import dataclass
from pathlib import Path
import tagwarden as tw

UNIT = int((Path(__file__).parent / "unit.txt").read_text())

class Counter(tw.Federate):
    @dataclass
    class State:
        ticks: int = 0
    tick = tw.Timer(period=10_000_000)
    count = tw.Output(int)

    @tw.on(tick, writes=[count])
    def step(self):
        self.state.ticks += 1
        self.count.set(self.state.ticks)
)" + std::string{rest};
}

}  // namespace tw::test
