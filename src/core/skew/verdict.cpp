#include "skew/verdict.hpp"

#include <algorithm>
#include <array>

namespace tw::skew {
namespace {

using history::Verdict;

/// Longer than any lateness worth splitting, and far from overflow.
constexpr Duration vast = std::chrono::years{1};

Verdict judge_at(const Expectation& expected, const history::Passage& passage, Duration offset) {
  const Duration wait = std::min(expected.wait, vast);
  const Duration crossing = std::min(passage.crossing, wait);
  const Duration transit = passage.arrived - passage.sent + offset;
  // Its tag came due on the sender's clock at this local time.
  const Time born = expected.tag - offset;
  const Duration deaf = std::min(passage.stall.until, passage.arrived) - std::max(passage.stall.from, born);
  const Duration stalled = std::max({deaf, expected.resumed - born, Duration{}});
  // A message waits for a stalled receiver in its socket, and before that with the sender.
  const Duration in_socket = std::min(stalled, std::max(transit, Duration{}));

  // On a path of shifted waits, the sender's own shift is no fault of its clock's.
  const Duration behind = -offset - expected.shift;
  const Duration absorbed = std::clamp(behind, -expected.leeway, expected.leeway);

  const std::array<std::pair<Duration, Verdict>, 4> excesses{{
      {passage.sent + absorbed - expected.tag - (wait - crossing) - (stalled - in_socket),
       Verdict::late_sender},
      {transit - crossing - in_socket, Verdict::network},
      {stalled > Duration{} ? stalled : Duration::min(), Verdict::stalled_receiver},
      {behind != absorbed ? behind - absorbed : Duration::min(), Verdict::clock},
  }};
  return std::ranges::max(excesses, {}, &std::pair<Duration, Verdict>::first).second;
}

}  // namespace

Verdict judge(const Expectation& expected, const history::Passage& passage) {
  const Duration bound = std::min(passage.offset.bound, vast);
  const Duration most = passage.offset.value + bound;
  // The message itself rules out an offset that would have it arrive before it was sent.
  const Duration least = std::clamp(passage.sent - passage.arrived, passage.offset.value - bound, most);
  const Verdict verdict = judge_at(expected, passage, least);
  return verdict == judge_at(expected, passage, most) ? verdict : Verdict::too_close_to_tell;
}

}  // namespace tw::skew
