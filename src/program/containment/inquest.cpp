#include "containment/inquest.hpp"

#include <algorithm>
#include <array>
#include <list>
#include <mutex>
#include <thread>

#include "base/loading.hpp"
#include "containment/offspring.hpp"

namespace tw::containment {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_hearings = 1ms;
/// For calls with a long time limit, or none.
constexpr Duration longest_inquest = 10s;
/// A federate that is under suspicion at the end of so many short-lived processes is convicted.
constexpr std::uint32_t most_suspicions = 3;
constexpr Duration long_life = 10min;

struct Helper {
  FederateId federate = 0;
  pid_t thread = 0;
};
/// The live threads that calls have started, as far as they fit.
constinit std::array<std::atomic<Helper>, 1024> helpers{};

void replace_helper(Helper old, Helper with) {
  for (std::atomic<Helper>& slot : helpers) {
    if (Helper expected = old; slot.compare_exchange_strong(expected, with)) return;
  }
}

/// The threads that one call has started, and theirs. The call is zero for those of a module's loading.
class Brood final : public Guardian, public std::enable_shared_from_this<Brood> {
 public:
  Brood(const Party* party, std::uint64_t call) : party_(party), call_(call) {}

  void gain_thread() override { replace_helper({}, this_helper()); }
  void end_thread() override { replace_helper(this_helper(), {}); }
  void lose_thread(Offence offence, const void* place) override;

  [[nodiscard]] std::uint64_t call() const { return call_; }
  [[nodiscard]] bool is_of(const Party* party, std::uint64_t call) const {
    return party == party_ && call == call_;
  }
  /// Only its threads own it.
  [[nodiscard]] bool has_survivors() const { return weak_from_this().use_count() > lost_; }

 private:
  [[nodiscard]] Helper this_helper() const {
    return {call_ != 0 ? order::Calls::federate_of(call_) : none, ::gettid()};
  }

  const Party* party_;
  std::uint64_t call_;
  std::atomic<int> lost_ = 0;
};

constinit thread_local Party* own_party = nullptr;

}  // namespace

/// It is held on the thread that crashed, in its signal handler, and so allocates nothing.
class Inquest {
 public:
  static Inquest& only() {
    static auto* const inquest = new Inquest;  // Threads may outlast static objects.
    return *inquest;
  }

  static std::shared_ptr<Guardian> choose_guardian() {
    if (Loading::on_this_thread() != nullptr) return std::make_shared<Brood>(nullptr, 0);
    const std::uint64_t call = own_party != nullptr ? own_party->trap_.current_call() : 0;
    if (call == 0) return nullptr;
    auto brood = std::static_pointer_cast<Brood>(own_party->latest_brood_.lock());
    if (!brood || !brood->is_of(own_party, call))
      own_party->latest_brood_ = brood = std::make_shared<Brood>(own_party, call);
    return brood;
  }

  void allow(Legacy& legacy) { legacy_ = &legacy; }
  [[nodiscard]] bool is_open() const { return open_; }

  // The allocator's lock may be held for good, so it is never awaited under the mutex.
  void admit(Party& party) {
    std::list<Party*> one{&party};
    const std::lock_guard lock{mutex_};
    parties_.splice(parties_.end(), one);
  }

  void dismiss(Party& party) {
    std::list<Party*> one;
    const std::lock_guard lock{mutex_};
    one.splice(one.end(), parties_, std::ranges::find(parties_, &party));
  }

  void hold(const Brood& brood, Offence offence, const void* place) {
    if (legacy_ == nullptr) return;
    const std::lock_guard one_at_a_time{turn_};
    if (legacy().tainted()) return;  // An earlier failure may be the cause, and a restart is under way.
    std::unique_lock lock{mutex_};
    open_ = true;
    loss_ = {order::Calls::federate_of(brood.call()), offence, place, describe(offence)};
    for (Party* party : parties_) party->suspect_ = party->trap_.current_call();
    for (Duration waited{}; !settle(brood); waited += between_hearings) {
      const bool is_hopeless = waited >= longest_inquest || std::ranges::none_of(parties_, may_yet_end);
      if (is_hopeless) suspect_all();
      lock.unlock();  // The last duty may need new threads, with guards.
      if (is_hopeless) legacy().restart();
      std::this_thread::sleep_for(between_hearings);
      lock.lock();
    }
    open_ = false;
  }

 private:
  static bool is_suspect(const Party* party) { return party->suspect_ != 0; }
  static bool may_yet_end(const Party* party) { return is_suspect(party) && !party->is_stuck_; }
  [[nodiscard]] Legacy& legacy() const { return *legacy_; }

  /// Returns whether the inquest is over.
  bool settle(const Brood& brood) {
    for (Party* party : parties_) {
      if (party->trap_.current_call() != party->suspect_) party->suspect_ = 0;
      party->is_stuck_ = party->overdue_ == party->suspect_;
    }
    if (legacy().tainted()) return true;
    const auto suspects = std::ranges::count_if(parties_, is_suspect);
    if (suspects == 0) {
      blame_starter(brood);
      return true;
    }
    return std::ranges::any_of(parties_, [&](Party* party) {
      if (!is_suspect(party)) return false;
      const bool is_starter = brood.is_of(party, party->suspect_);
      const bool asleep = party->stat_.is_asleep();
      // Survivors may still use the call's stack, so they get its whole time limit to finish.
      const bool is_culprit =
          party->is_stuck_ ? is_starter || suspects == 1 : is_starter && asleep && !brood.has_survivors();
      if (is_culprit) party->trap_.interrupt(party->suspect_, loss_.offence, asleep, loss_.place);
      return legacy().tainted();
    });
  }

  void blame_starter(const Brood& brood) {
    if (brood.call() == 0) return;
    suspect(loss_.federate);
    for (Party* party : parties_) party->loss_ = &loss_;
  }

  void suspect_all() {
    for (const Party* party : parties_) {
      if (is_suspect(party)) suspect(order::Calls::federate_of(party->suspect_));
    }
  }

  void suspect(FederateId federate) {
    const bool afresh = std::chrono::steady_clock::now() - began_ > long_life;
    if (legacy().suspect(federate, afresh) >= most_suspicions) legacy().convict({federate, loss_.offence});
  }

  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  std::atomic<Legacy*> legacy_ = nullptr;
  std::atomic<bool> open_ = false;
  std::mutex turn_;
  std::mutex mutex_;
  std::list<Party*> parties_;
  Verdict loss_;
};

void Brood::lose_thread(Offence offence, const void* place) {
  ++lost_;
  Inquest::only().hold(*this, offence, place);
}

Party::Party(Trap& trap, const ThreadStat& stat) : trap_(trap), stat_(stat) {
  Inquest::only().admit(*this);
  own_party = this;
}

Party::~Party() {
  own_party = nullptr;
  Inquest::only().dismiss(*this);
}

std::optional<Verdict> Party::take_loss() {
  if (own_party->loss_ == nullptr) return std::nullopt;
  return *own_party->loss_.exchange(nullptr);
}

void prepare_inquests() { choose_guardians_by(Inquest::choose_guardian); }

void allow_inquests(Legacy& legacy) { Inquest::only().allow(legacy); }

std::int64_t page_faults_of_helpers(FederateId federate) {
  std::int64_t sum = 0;
  for (const Helper helper : helpers) {
    if (helper.thread != 0 && helper.federate == federate) sum += ThreadStat{helper.thread}.page_faults();
  }
  return sum;
}

bool is_inquest_open() { return Inquest::only().is_open(); }

}  // namespace tw::containment
