#include "shard/stop/stop_line.hpp"

#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_retry = 20ms;
constexpr Duration longest_retry = 250ms;

}  // namespace

void StopLine::open(const StopPlan& plan, std::optional<Time> resume_at, std::uint64_t seed) {
  if (!copies_.empty() || plan.copies.empty()) return;
  decider_ = plan.decider;
  copies_ = plan.copies;
  likeliest_ = copies_.front();
  resume_at_ = resume_at;
  first_serial_ = next_serial_ = seed / 2;
  ask();
}

void StopLine::ask() {
  awaited_ = next_serial_;
  ask_at_ = Duration::min();
}

void StopLine::on_connected(WorkerAddress peer) {
  if (!awaited_ || std::ranges::count(copies_, peer) == 0) return;
  asking_since_.reset();
  ask_at_ = Duration::min();
}

Duration StopLine::poll(Duration now) {
  if (!awaited_) return forever;
  if (now < ask_at_) return ask_at_ - now;
  const StopQuestion question{next_serial_++, is_new_, resume_at_};
  const Bytes frame = to_other_copy(Envelope::Kind::stop_question, decider_, question);
  for (const WorkerAddress copy : copies_) {
    if (asking_since_ || copy == likeliest_) network_.send(copy, frame, nullptr);
  }
  asking_since_ = asking_since_.value_or(now);
  ask_at_ = now + std::clamp((now - *asking_since_) / 16, shortest_retry, longest_retry);
  return ask_at_ - now;
}

bool StopLine::hear(WorkerAddress from, const StopAnswer& answer) {
  if (answer.serial < first_serial_ || answer.serial >= next_serial_) return false;
  likeliest_ = from;
  // A start that comes while the nodes are being told to exit counts once that is over.
  is_new_ = is_new_ && answer.stops.has_taken_place();
  if (is_new_ || answer.serial < awaited_) return true;
  awaited_.reset();
  asking_since_.reset();
  return true;
}

void StopLine::answer(WorkerAddress to, const StopAnswer& answer) {
  network_.send(to, to_other_copy(Envelope::Kind::stop_answer, decider_, answer), nullptr);
}

void StopLine::tell_decider(ByteView frame) {
  for (const WorkerAddress copy : copies_) tell(copy, frame);
}

}  // namespace tw::shard
