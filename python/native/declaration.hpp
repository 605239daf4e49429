#pragma once

#include "native/bindings.hpp"
#include "tagwarden/federate.hpp"

namespace tw::python {

/// A class of federates or sinks, as tagwarden._hosting describes it. The SDK checks what is added.
/// It is never destroyed, so a thread that drops a catalog needs no GIL.
class Declaration {
 public:
  struct Handler {
    py::object function;
    abi::ReactionInfo info;
    SharedCodec argument;  // If it takes a message.
  };

  /// `params` and `state` may be null.
  Declaration(py::type given, std::string name, abi::Kind kind, SharedCodec params, py::handle defaults,
              SharedCodec state, std::uint32_t state_version);

  void add_port(detail::Role role, std::string name, const SharedCodec& codec, bool wide);
  void add_timer(std::string name, Duration offset, Duration period);
  /// `triggers` and `writes` are names.
  void add_reaction(py::object function, detail::Cause cause, bool second_phase,
                    const std::vector<std::string>& triggers, const std::vector<std::string>& writes,
                    bool takes_message);
  /// Fills in `info` and `dispatch`.
  void finish();

  py::type type;
  SharedCodec params;
  SharedCodec state;
  /// Of its module, if its state could hold any. They grow as handlers import files.
  mutable std::optional<Constants> constants;
  mutable Py_ssize_t modules_searched = 0;  // The size of `sys.modules` when they last did.
  std::vector<SharedCodec> inputs;
  std::vector<SharedCodec> outputs;
  std::vector<SharedCodec> actions;
  std::vector<Handler> handlers;
  abi::TypeInfo info;
  Facts facts;
  detail::Dispatch dispatch;

 private:
  struct Member {
    detail::Role role{};
    std::uint16_t position = 0;
    SharedCodec codec;
  };

  detail::Owner owner_;
  detail::ReactionList reactions_{owner_};
  std::map<std::string, Member> members_;
};

/// An object of the class with its name, index and params, on which nothing of the user's has run yet.
py::object blank_instance(const Declaration& declared, const abi::Identity& identity);

// These need the GIL. The instances take it for themselves.
std::unique_ptr<abi::Instance> make_federate(const Declaration& declared, const abi::Identity& identity);
std::unique_ptr<abi::Instance> make_sink(const Declaration& declared, const abi::Identity& identity);

/// The federate is the frame's `params`, and the handler's position the one item of `bound.writes`.
void run_reaction(detail::Frame& frame, const detail::Bound& bound);

void bind_declaration(py::module_& core);
void bind_turn(py::module_& core);
void bind_sink(py::module_& core);

}  // namespace tw::python
