#include "shard/stop/stop_line.hpp"

#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_retry = 20ms;
constexpr Duration longest_retry = 250ms;
/// Nodes with high numbers wait longer. An answer takes a commit, and hundreds may be waiting for the same.
constexpr Duration retry_per_node = 1ms;
/// Before it asks the spares too, which would otherwise be called by every worker at each start.
constexpr Duration short_wait = 5s;
constexpr Duration long_wait = 30s;

}  // namespace

void StopLine::open(const StopPlan& plan, std::optional<Time> resume_at, std::uint64_t seed) {
  if (!copies_.empty() || plan.copies.empty()) return;
  decider_ = plan.decider;
  everywhere_ = copies_ = plan.copies;
  likeliest_ = copies_.front();
  resume_at_ = resume_at;
  first_serial_ = next_serial_ = seed / 2;
  ask();
}

void StopLine::relocate(std::vector<WorkerAddress> likely, std::vector<WorkerAddress> possible) {
  copies_ = std::move(likely);
  everywhere_ = std::move(possible);
  if (std::ranges::count(copies_, likeliest_) == 0) likeliest_ = copies_.front();
  std::erase_if(in_reach_, [this](WorkerAddress peer) { return std::ranges::count(copies_, peer) == 0; });
}

void StopLine::ask() {
  awaited_ = next_serial_;
  ask_at_ = Duration::min();
}

void StopLine::on_connected(WorkerAddress peer) {
  if (std::ranges::count(copies_, peer) == 0) return;
  in_reach_.insert(peer);
  if (!awaited_) return;
  asking_since_.reset();
  ask_at_ = Duration::min();
}

Duration StopLine::poll(Duration now) {
  if (!awaited_) return forever;
  if (now < ask_at_) return ask_at_ - now;
  const StopQuestion question{next_serial_++, is_new_, resume_at_};
  const Bytes frame = to_other_copy(Envelope::Kind::stop_question, decider_, question);
  is_searching_ = asking_since_ && now - *asking_since_ > (in_reach_.empty() ? short_wait : long_wait);
  relays_.ask(asking_since_ ? holders() : std::span<const WorkerAddress>{&likeliest_, 1}, frame, now);
  asking_since_ = asking_since_.value_or(now);
  const Duration wait = std::max((now - *asking_since_) / 16, retry_per_node * relays_.node());
  ask_at_ = now + std::clamp(wait, shortest_retry, longest_retry);
  return ask_at_ - now;
}

bool StopLine::hear(WorkerAddress from, const StopAnswer& answer) {
  if (answer.serial < first_serial_ || answer.serial >= next_serial_) return false;
  likeliest_ = from;
  if (std::ranges::count(copies_, from) == 0) copies_.push_back(from);
  // A start that comes while the nodes are being told to exit counts once that is over.
  is_new_ = is_new_ && answer.stops.has_taken_place();
  if (is_new_ || answer.serial < awaited_) return true;
  awaited_.reset();
  asking_since_.reset();
  return true;
}

void StopLine::answer(WorkerAddress to, const StopAnswer& answer) {
  tell(to, to_other_copy(Envelope::Kind::stop_answer, decider_, answer));
}

}  // namespace tw::shard
