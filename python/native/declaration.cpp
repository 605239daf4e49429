#include "native/declaration.hpp"

#include "base/facts.hpp"
#include "native/calls.hpp"

namespace tw::python {
namespace {

using detail::Cause;
using detail::Registry;
using detail::Role;

class PythonType final : public abi::Type, public FactSource {
 public:
  explicit PythonType(const Declaration& declared) : declared_(declared) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return declared_.info; }
  [[nodiscard]] const Facts& facts() const override { return declared_.facts; }

  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    const auto make = info().kind == abi::Kind::sink ? make_sink : make_federate;
    std::unique_ptr<abi::Instance> instance;
    call_python([&] { instance = make(declared_, identity); });
    return instance;
  }

 private:
  const Declaration& declared_;
};

}  // namespace

Declaration::Declaration(py::type given, std::string name, abi::Kind kind, SharedCodec given_params,
                         py::handle defaults, SharedCodec given_state, std::uint32_t state_version)
    : type(std::move(given)),
      params(std::move(given_params)),
      state(std::move(given_state)),
      info{.name = std::move(name),
           .kind = kind,
           .state_version = state_version,
           .has_fail_safe = kind == abi::Kind::sink && py::hasattr(type, "fail_safe"),
           .python = true} {
  if (const py::object found = state ? type.attr("_constants") : py::object{py::none()}; !found.is_none())
    constants.emplace(found.attr("at_start"));
  if (!params) return;
  info.params = params->schema();
  params->encode(info.default_params, defaults);
}

void Declaration::add_port(Role role, std::string name, const SharedCodec& codec, bool wide) {
  const std::uint16_t position =
      Registry::add(owner_, role, {name, codec->schema(), wide, role == Role::reply});
  (role == Role::output ? outputs : role == Role::action ? actions : inputs).push_back(codec);
  members_[std::move(name)] = {role, position, codec};
}

void Declaration::add_timer(std::string name, Duration offset, Duration period) {
  const std::uint16_t position = Registry::add(owner_, {name, offset, period});
  members_[std::move(name)] = {Role::timer, position};
}

void Declaration::add_reaction(py::object function, Cause cause, bool second_phase,
                               const std::vector<std::string>& triggers,
                               const std::vector<std::string>& writes, bool takes_message) {
  abi::ReactionInfo reaction{.second_phase = second_phase};
  for (const std::string& name : triggers) {
    const Member& trigger = members_.at(name);
    (cause == Cause::tardy          ? reaction.tardy_inputs
     : trigger.role == Role::timer  ? reaction.triggers.timers
     : trigger.role == Role::action ? reaction.triggers.actions
                                    : reaction.triggers.inputs) |= abi::bit(trigger.position);
  }
  for (const std::string& name : writes) {
    const Member& port = members_.at(name);
    (port.role == Role::action ? reaction.actions : reaction.outputs) |= abi::bit(port.position);
  }
  reactions_.add({run_reaction, {.writes = {static_cast<std::uint16_t>(handlers.size())}}, reaction, cause});
  handlers.push_back(
      {std::move(function), reaction, takes_message ? members_.at(triggers.at(0)).codec : nullptr});
}

void Declaration::finish() {
  const abi::TypeInfo& ports = Registry::declared(owner_);
  info.inputs = ports.inputs;
  info.outputs = ports.outputs;
  info.actions = ports.actions;
  info.timers = ports.timers;
  if (info.kind == abi::Kind::sink) return;
  for (const Handler& handler : handlers) info.reactions.push_back(handler.info);
  dispatch = {reactions_.all(), info.inputs.size()};
}

py::object blank_instance(const Declaration& declared, const abi::Identity& identity) {
  py::object self = declared.type.attr("__new__")(declared.type);
  put(self, "name", text_of(identity.name));
  put(self, "index", py::int_(identity.index));
  if (declared.params) put(self, "params", declared.params->decode(identity.params, Strays::refused));
  return self;
}

void bind_declaration(py::module_& core) {
  py::enum_<Role>(core, "Role")
      .value("input", Role::input)
      .value("reply", Role::reply)
      .value("output", Role::output)
      .value("action", Role::action)
      .value("timer", Role::timer);
  py::enum_<Cause>(core, "Cause")
      .value("message", Cause::message)
      .value("picture", Cause::picture)
      .value("tardy", Cause::tardy);
  py::class_<Declaration, std::unique_ptr<Declaration, py::nodelete>>(core, "Declaration")
      .def(py::init([](py::type type, std::string name, bool sink, SharedCodec params, py::handle defaults,
                       SharedCodec state, std::uint32_t state_version) {
        return new Declaration{
            std::move(type),   std::move(name), sink ? abi::Kind::sink : abi::Kind::federate,
            std::move(params), defaults,        std::move(state),
            state_version};
      }))
      .def("add_port", &Declaration::add_port)
      .def("add_timer", &Declaration::add_timer)
      .def("add_reaction", &Declaration::add_reaction)
      .def("add_fact",
           [](Declaration& self, std::string port, std::string subject, std::string sense) {
             self.facts.push_back({std::move(port), std::move(subject), std::move(sense)});
           })
      .def("add_to", [](Declaration& self, const py::capsule& catalog) {
        self.finish();
        catalog.get_pointer<abi::Catalog>()->types.push_back(std::make_shared<PythonType>(self));
      });
  core.def("interrupt", interrupt);
}

}  // namespace tw::python
