// The process in which one module's federates or sinks run. See src/common/module/child.

#include <sys/mman.h>
#include <sys/prctl.h>

#include <cfenv>
#include <unordered_map>

#include "base/facts.hpp"
#include "base/python_hooks.hpp"
#include "child/confinement.hpp"
#include "child/lifetime.hpp"
#include "host/startup.hpp"
#include "module/child/channel.hpp"
#include "module/child/messages.hpp"
#include "os/arithmetic.hpp"

namespace tw::python {
namespace {

using module::Call;
using module::Outcome;
using module::take_one;

std::vector<std::string> files_imported(const std::filesystem::path& home) {
  const pybind11::gil_scoped_acquire gil;
  std::vector<std::string> names;
  for (const pybind11::handle file : pybind11::module_::import("tagwarden._modules").attr("files_run"))
    names.push_back(std::filesystem::path{file.cast<std::string>()}.lexically_relative(home));
  return names;
}

class Server {
 public:
  module::Loaded load(const module::Setup& setup) {
    module::Loaded loaded;
    try {
      if (!setup.is_for_sinks) leave_parents_surroundings(setup);
      start_python(std::filesystem::read_symlink("/proc/self/exe"));
      const pybind11::gil_scoped_acquire gil;
      if (!setup.is_for_sinks) confine(setup);
      add_types(setup, catalog_);
    } catch (const std::exception& error) {
      loaded.failure = error.what();
    }
    if (const auto refusal = take_refusal(); refusal && !tells_of(loaded.failure, *refusal))
      loaded.failure = *refusal;
    loaded.opened = take_opened();
    if (!setup.is_for_sinks && Py_IsInitialized() != 0) loaded.imported = files_imported(setup.home);
    for (const auto& type : catalog_.types)
      loaded.types.push_back({type->info(), dynamic_cast<const FactSource&>(*type).facts()});
    ::fegetmode(&float_mode_);
    return loaded;
  }

  void serve(ByteView request, Bytes& answer) {
    std::optional<std::string> failure;
    answer.clear();
    encode(answer, Outcome::done);
    try {
      make_call(request, answer);
    } catch (const std::exception& error) {
      failure = error.what();
    }
    ::fesetmode(&float_mode_);  // Another copy would not have made the same calls before the next.
    Outcome outcome = Outcome::failed;
    // Code that has caught a refusal may have kept a default in its place, which a second try would take.
    if (const auto refusal = take_refusal(); refusal && !tells_of(failure.value_or(""), *refusal)) {
      failure = *refusal;
      outcome = Outcome::spoilt;
    }
    if (!failure) return;
    answer.clear();
    module::put_all(answer, outcome, *failure);
  }

 private:
  static bool tells_of(const std::string& failure, const std::string& refusal) {
    return failure.ends_with(refusal);
  }

  static void leave_parents_surroundings(const module::Setup& setup) {
    const char* const given = std::getenv("VIRTUAL_ENV");
    const std::string environment =
        given != nullptr && *given != '\0' ? std::filesystem::absolute(given) : "";
    ::clearenv();
    if (!environment.empty()) ::setenv("VIRTUAL_ENV", environment.c_str(), 1);
    std::filesystem::current_path(setup.home);
    std::ignore = std::freopen("/dev/null", "r", stdin);
  }

  void make_call(ByteView in, Bytes& out) {
    const auto call = take_one<Call>(in);
    const auto number = take_one<std::uint32_t>(in);
    if (call == Call::create) {
      const abi::Type& type = *catalog_.types.at(take_one<std::uint32_t>(in));
      instances_[number] = type.create(take_one<module::OwnIdentity>(in).view());
    } else if (call == Call::destroy) {
      instances_.erase(number);
    } else {
      effects_.clear();
      call_instance(call, *instances_.at(number), in, out);
    }
  }

  void call_instance(Call call, abi::Instance& instance, ByteView in, Bytes& out) {
    switch (call) {
      case Call::react:
        instance.react(module::take_turn(in, inputs_, actions_), effects_);
        return encode(out, effects_);
      case Call::on_tardy: {
        abi::TardyEvent event;
        module::take_all(in, event.port, event.slot, event.intended, event.delivered);
        event.payload = in;
        instance.on_tardy(event, effects_);
        return encode(out, effects_);
      }
      case Call::save:
        return instance.save(out);
      case Call::load: {
        const auto version = take_one<std::uint32_t>(in);
        return instance.load(in, version);
      }
      case Call::is_in_state:
        return encode(out, dynamic_cast<StateJudge&>(instance).is_in_state(in));
      case Call::state_as_json:
        return encode(out, dynamic_cast<StateJudge&>(instance).state_as_json());
      case Call::follow_widths:
        return encode(out, dynamic_cast<abi::WidthFollower&>(instance).follow_widths(
                               take_one<module::OwnIdentity>(in).view()));
      case Call::deliver: {
        abi::Delivery got;
        module::take_all(in, got.port, got.slot, got.tag, got.lag, got.stale, got.tardy, got.deadline,
                         got.gap);
        got.payload = in;
        return instance.deliver(got);
      }
      default:
        return instance.fail_safe();
    }
  }

  abi::Catalog catalog_;
  std::unordered_map<std::uint32_t, std::unique_ptr<abi::Instance>> instances_;
  std::vector<abi::InputEvent> inputs_;
  std::vector<abi::ActionEvent> actions_;
  abi::Effects effects_;
  femode_t float_mode_{};
};

/// Paths that the module has made from `__file__` lead nowhere once an operator has moved the node's folder.
/// Its parent then starts another child, in the new place.
void end_if_moved(const std::string& main) {
  static std::chrono::steady_clock::time_point next_look;
  const auto now = std::chrono::steady_clock::now();
  if (now < next_look) return;
  next_look = now + std::chrono::milliseconds{1};
  if (::access(main.c_str(), F_OK) != 0) std::_Exit(0);
}

[[noreturn]] void run(module::Box& box) {
  const pid_t parent = ::getppid();
  const pid_t self = ::getpid();
  module::Channel channel{box, module::Channel::child};
  const auto always = [] { return true; };
  Bytes request;
  if (!channel.receive(request, [&] { return has_parent(parent); })) std::_Exit(0);
  const auto setup = from_bytes<module::Setup>(request);
  end_with_parent(parent, setup.is_scratch ? std::filesystem::path{setup.main}.parent_path() : "");
  Server server;
  for (Bytes answer = to_bytes(server.load(setup));; server.serve(request, answer)) {
    if (setup.is_for_sinks && ::getpid() != self)
      std::_Exit(0);  // A copy that a sink has forked has returned.
    channel.send(answer, always);
    channel.receive(request, always);
    end_if_moved(setup.main);
  }
}

}  // namespace
}  // namespace tw::python

int main(int count, char** words) {  // NOLINT(bugprone-exception-escape): its parent reports the abort.
  if (count == 2 && std::string_view{words[1]} == "--plain-math") tw::os::use_plain_math();
  ::prctl(PR_SET_NAME, "tw-python");
  tw::python::take_signals();
  void* const box = ::mmap(nullptr, sizeof(tw::module::Box), PROT_READ | PROT_WRITE, MAP_SHARED,
                           tw::module::box_descriptor, 0);
  if (box != MAP_FAILED) tw::python::run(*static_cast<tw::module::Box*>(box));
  std::fputs("tw-python: only Tagwarden starts this program\n", stderr);
  return 2;
}
