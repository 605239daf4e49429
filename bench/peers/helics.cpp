// All stages on HELICS, in one process, as callback federates. A core runs those on one thread, so each part
// of the pipelines gets a core and a broker of its own.

#include <helics/helics.h>

#include <deque>
#include <future>
#include <optional>

#include "peers/stage.hpp"

namespace bench {
namespace {

/// Calls a function of the C interface, whose last argument reports errors.
auto call(auto function, auto... arguments) {
  HelicsError error = helicsErrorInitialize();
  const auto check = [&] {
    if (error.error_code != HELICS_OK) throw std::runtime_error(error.message);
  };
  if constexpr (std::is_void_v<decltype(function(arguments..., &error))>) {
    function(arguments..., &error);
    check();
  } else {
    const auto result = function(arguments..., &error);
    check();
    return result;
  }
}

/// One second of simulated time is a round. Round 0 is at 1, since time 0 is granted with no wait.
struct Member {
  Share* share = nullptr;
  std::uint32_t source = 0;
  HelicsFederate federate = nullptr;
  std::vector<HelicsInput> inputs;
  HelicsPublication output = nullptr;

  void send(const Sample& sample) const {
    call(helicsPublicationPublishBytes, output, &sample, sizeof sample);
  }

  static HelicsTime tick(HelicsTime now, void* member) {
    const Member& self = *static_cast<Member*>(member);
    if (now >= 1) {
      self.share->speak(self.source, static_cast<std::uint32_t>(now) - 1,
                        [&](const Sample& sample) { self.send(sample); });
    }
    return now + 1;
  }

  static HelicsTime pass_on(HelicsTime /*now*/, void* member) {
    const Member& self = *static_cast<Member*>(member);
    for (HelicsInput input : self.inputs) {
      if (helicsInputIsUpdated(input) == HELICS_FALSE) continue;
      Sample sample;
      int size = 0;
      call(helicsInputGetBytes, input, &sample, sizeof sample, &size);
      self.output != nullptr ? self.send(sample) : self.share->collect(sample);
    }
    return HELICS_TIME_MAXTIME - 1;
  }
};

class Part {
 public:
  explicit Part(const Place& place) : share_(place), name_(place.hop(0)) {
    const std::uint32_t fan_in = share_.board->fan_in;
    const std::string count =
        "--federates=" + std::to_string(1 + (share_.end - share_.first) * (fan_in + place.hops));
    call(helicsCreateBroker, "inproc", (name_ + "_broker").c_str(), count.c_str());
    call(helicsCreateCore, "inproc", name_.c_str(), (count + " --broker=" + name_ + "_broker").c_str());
    pacer_ = call(helicsCreateValueFederate, "pacer", settings({}));

    for (std::uint32_t column = share_.first; column < share_.end; ++column) {
      std::vector<std::string> senders;
      for (std::uint32_t source = column * fan_in; source < (column + 1) * fan_in; ++source) {
        Member& member = add(senders.emplace_back("source" + std::to_string(source)), true, Member::tick,
                             HELICS_FLAG_WAIT_FOR_CURRENT_TIME_UPDATE);
        member.source = source;
        call(helicsFederateAddDependency, member.federate, "pacer");
      }
      for (std::uint32_t stage = 1; stage <= place.hops; ++stage) {
        const std::string name = "stage" + std::to_string(stage) + "_" + std::to_string(column);
        Member& member = add(name, stage < place.hops, Member::pass_on, HELICS_FLAG_EVENT_TRIGGERED);
        for (const std::string& sender : senders)
          member.inputs.push_back(
              call(helicsFederateRegisterSubscription, member.federate, sender.c_str(), ""));
        senders = {name};
      }
    }
    for (const Member& member : members_) call(helicsFederateEnterInitializingMode, member.federate);
    call(helicsFederateEnterExecutingMode, pacer_);
    call(helicsFederateRequestTime, pacer_, 1.0);
  }

  /// A callback may not sleep, so one ordinary federate holds the sources back until the clock reaches their
  /// round.
  void pace() const {
    share_.pace([&](std::uint32_t round) { call(helicsFederateRequestTime, pacer_, round + 2.0); });
  }

 private:
  [[nodiscard]] HelicsFederateInfo settings(std::optional<int> flag) const {
    HelicsFederateInfo info = helicsCreateFederateInfo();
    call(helicsFederateInfoSetCoreTypeFromString, info, "inproc");
    call(helicsFederateInfoSetCoreName, info, name_.c_str());
    if (flag) call(helicsFederateInfoSetFlagOption, info, *flag, HELICS_TRUE);
    return info;
  }

  Member& add(const std::string& name, bool sends, HelicsTime (*react)(HelicsTime, void*), int flag) {
    HelicsFederateInfo info = settings(flag);
    Member& member = members_.emplace_back();
    member.share = &share_;
    member.federate = call(helicsCreateCallbackFederate, name.c_str(), info);
    helicsFederateInfoFree(info);
    if (sends) {
      member.output = call(helicsFederateRegisterGlobalPublication, member.federate, name.c_str(),
                           HELICS_DATA_TYPE_RAW, "");
    }
    call(helicsCallbackFederateNextTimeCallback, member.federate, react, &member);
    return member;
  }

  Share share_;
  std::string name_;
  HelicsFederate pacer_ = nullptr;
  std::deque<Member> members_;
};

void run(const Place& whole) {
  std::vector<std::future<std::unique_ptr<Part>>> parts;
  for (Place place = whole; place.part < place.parts; ++place.part)
    parts.push_back(std::async(std::launch::async, [place] { return std::make_unique<Part>(place); }));
  for (auto& part : parts) {
    std::thread{[made = part.get()] {
      made->pace();
      linger();
    }}.detach();
  }
  say_ready();
  linger();
}

}  // namespace
}  // namespace bench

int main(int count, char** arguments) { return bench::drive(count, arguments, bench::run); }
