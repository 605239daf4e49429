#include "plan/beat.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <numeric>

#include "base/units.hpp"

namespace tw::plan {
namespace {

std::uint64_t mixed(std::uint64_t one, std::uint64_t other) {
  std::size_t sum = one;
  boost::hash_combine(sum, other);
  return sum;
}

Beat whole_grid(Duration period, Duration phase) {
  const double rate = 1 / in_seconds(period);
  phase = (phase % period + period) % period;
  return {rate, rate, period, phase, mixed(mixed(0, period.count()), phase.count())};
}

}  // namespace

Beat Beat::of(const TimerSpec& timer) {
  return timer.period > Duration{} && timer.period != forever ? whole_grid(timer.period, timer.offset)
                                                              : Beat{};
}

Beat Beat::unrelated(std::uint64_t owner) const { return {rate, fastest, {}, {}, mixed(1, owner)}; }

Beat Beat::with_rate(double wanted, std::uint64_t owner) const {
  if (wanted > rate) return Beat{wanted, std::max(wanted, fastest)}.unrelated(owner);
  return wanted == rate ? *this : Beat{wanted, fastest, period, phase, mixed(id, owner)};
}

Beat Beat::after(Duration delay) const {
  if (delay == Duration{}) return *this;
  Beat later = *this;
  later.id = mixed(id, delay.count());
  if (period == Duration{}) return later;
  const Beat grid = whole_grid(period, phase - (period - delay % period));
  later.phase = grid.phase;
  if (rate == grid.rate) later.id = grid.id;
  return later;
}

Beat merge(std::vector<Beat>& beats) {
  std::erase_if(beats, [](const Beat& beat) { return beat.rate == 0; });
  std::ranges::sort(beats, {}, [](const Beat& beat) { return std::pair{beat.id, -beat.fastest}; });
  beats.erase(std::ranges::unique(beats, {}, &Beat::id).begin(), beats.end());
  if (beats.size() <= 1) return beats.empty() ? Beat{} : beats.front();

  Beat all;
  double loose_rate = 0;
  for (const Beat& beat : beats) {
    all.fastest = std::max(all.fastest, beat.fastest);
    all.id = mixed(all.id, beat.id);
    (beat.period == Duration{} ? loose_rate : all.rate) += beat.rate;
    if (beat.period == Duration{}) continue;
    if (all.period == Duration{}) all.phase = beat.phase;
    all.period = Duration{
        std::gcd(std::gcd(all.period.count(), beat.period.count()), (beat.phase - all.phase).count())};
  }
  if (all.period == Duration{}) return {loose_rate, all.fastest, {}, {}, all.id};
  const Beat grid = whole_grid(all.period, all.phase);
  if (all.rate >= grid.rate) {
    all.rate = grid.rate;
    if (loose_rate == 0) all.id = grid.id;
  }
  if (loose_rate > 0) return {all.rate + loose_rate, all.fastest, {}, {}, all.id};
  return {all.rate, all.fastest, grid.period, grid.phase, all.id};
}

}  // namespace tw::plan
