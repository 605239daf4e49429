#include "base/python_hooks.hpp"
#include "native/calls.hpp"
#include "native/layout.hpp"
#include "native/turn.hpp"

namespace tw::python {
namespace {

/// Each federate has a copy of the context that its module's top level left, whatever thread it runs on.
class InContext {
 public:
  explicit InContext(py::handle context) : context_(context) {
    if (PyContext_Enter(context_.ptr()) != 0) throw py::error_already_set();
  }
  ~InContext() { PyContext_Exit(context_.ptr()); }
  InContext(const InContext&) = delete;
  InContext& operator=(const InContext&) = delete;

 private:
  py::handle context_;
};

py::module_ import_hook() { return py::module_::import("tagwarden._import_hook"); }

class PythonFederate final : public abi::Instance, public abi::WidthFollower, public StateJudge {
 public:
  PythonFederate(const Declaration& declared, const abi::Identity& identity)
      : declared_(declared),
        index_(identity.index),
        seat_(std::make_shared<Seat>(Seat{declared, detail::slots_for(declared.info, identity)})),
        context_(declared.type.attr("_new_context")()),
        late_imports_(import_hook().attr("LATE")),
        self_(blank_instance(declared, identity)) {
    const InContext scope{context_};
    furnish(self_, seat_);
    given_ = py::set{self_.attr("__dict__")};
    if (!declared.state) return;
    if (declared.constants) {
      const py::object params = declared.params ? py::object{self_.attr("params")} : py::none();
      const py::module_ names = py::module_::import("tagwarden._constants");
      seat_->constants = Constants{names.attr("constants_in")(params, "params"), &*declared.constants};
    }
    put(self_, "state", self_.attr("initial")());
    saved(self_.attr("state"));  // A state that does not fit its hints fails now, and not at a snapshot.
  }

  PythonFederate(const PythonFederate&) = delete;
  PythonFederate& operator=(const PythonFederate&) = delete;

  ~PythonFederate() override {
    const Entry entry;
    self_ = context_ = late_imports_ = given_ = {};
    seat_.reset();
  }

  void react(const abi::Turn& turn, abi::Effects& effects) override {
    if (seat_->slots) ++seat_->slots->turn;
    detail::Frame frame = frame_for(turn, effects);
    call_python([&] { declared_.dispatch.react(frame); });
  }

  void on_tardy(const abi::TardyEvent& event, abi::Effects& effects) const override {
    const abi::Turn turn{.tag = event.delivered};
    detail::Frame frame = frame_for(turn, effects);
    frame.slot = event.slot;
    frame.payload = event.payload;
    frame.intended = event.intended;
    call_python([&] { declared_.dispatch.on_tardy(frame, event.port); });
  }

  void save(Bytes& out) const override {
    call_python([&] {
      refuse_other_attributes();
      catch_up_with_imports();
      if (!declared_.state) return append(out, view_of(seat_->constants.imports));
      declared_.state->save(out, self_.attr("state"), seat_->constants);
    });
  }

  [[nodiscard]] bool is_in_state(ByteView saved) const override {
    bool same = true;
    call_python([&] {
      refuse_other_attributes();
      if (declared_.state) same = declared_.state->matches(self_.attr("state"), saved);
    });
    return same;
  }

  [[nodiscard]] std::string state_as_json() const override {
    std::string text = "{}";
    call_python([&] {
      if (declared_.state)
        text =
            py::module_::import("tagwarden._shown").attr("as_json")(self_.attr("state")).cast<std::string>();
    });
    return text;
  }

  void load(ByteView state, std::uint32_t version) override {
    call_python([&] {
      const InContext scope{context_};
      seat_->constants.prepare = [this](const std::vector<Naming>& namings) { import_files_of(namings); };
      if (version == declared_.info.state_version) {
        if (declared_.state) return put(self_, "state", declared_.state->restore(state, seat_->constants));
        return import_files_of({{naming_of_imports, {state.begin(), state.end()}}});
      }
      if (version > declared_.info.state_version || !declared_.state || !py::hasattr(self_, "migrate"))
        detail::refuse_state(declared_.info, version);
      const py::cpp_function restore{[seat = seat_](const Codec& codec, const py::bytes& bytes) {
        return codec.restore(view_of(bytes), seat->constants);
      }};
      const py::object old =
          py::module_::import("tagwarden.federate").attr("Saved")(bytes_of(state), restore);
      Bytes migrated;
      const py::object fresh = self_.attr("migrate")(version, old);
      catch_up_with_constants();
      declared_.state->save(migrated, fresh, seat_->constants);
      put(self_, "state", declared_.state->restore(migrated, seat_->constants));
    });
  }

  bool follow_widths(const abi::Identity& /*identity*/) override {
    bool has_hook = false;
    call_python([&] {
      const InContext scope{context_};
      has_hook = declared_.state && py::hasattr(self_, "follow_widths");
      if (has_hook) self_.attr("follow_widths")();
    });
    return has_hook;
  }

  void run(detail::Frame& frame, std::size_t position) const {
    const Declaration::Handler& handler = declared_.handlers[position];
    const auto leave = [](Seat* seat) { seat->frame = nullptr; };
    const std::unique_ptr<Seat, decltype(leave)> scope{seat_.get(), leave};
    const InContext in_context{context_};
    seat_->frame = &frame;
    seat_->handler = &handler;
    if (!handler.argument) return call(handler.function, self_);
    const py::object value = handler.argument->decode(frame.payload);
    if (handler.info.tardy_inputs == 0) return call(handler.function, self_, value);
    const py::object tardy = py::module_::import("tagwarden.federate")
                                 .attr("Tardy")(value, frame.intended, frame.turn.tag, frame.slot);
    if (!declared_.state) return call(handler.function, self_, tardy);
    run_without_state(handler, tardy);
  }

 private:
  [[nodiscard]] detail::Frame frame_for(const abi::Turn& turn, abi::Effects& effects) const {
    return {declared_.info, turn, effects, nullptr, this, seat_->slots.get(), index_};
  }

  void catch_up_with_imports() const {
    if (context_.contains(late_imports_)) {
      const InContext scope{context_};
      seat_->constants.imports = import_hook().attr("save_imports")().cast<std::string>();
    }
    catch_up_with_constants();
  }

  void catch_up_with_constants() const {
    const Py_ssize_t modules = PyDict_Size(PyImport_GetModuleDict());
    if (!declared_.constants || declared_.modules_searched == modules) return;
    declared_.constants->add(declared_.type.attr("_constants").attr("of_later_imports")());
    declared_.modules_searched = modules;
  }

  /// Those that handlers had imported when the state was saved.
  void import_files_of(const std::vector<Naming>& namings) const {
    if (namings.back().frozen == naming_of_imports)
      import_hook().attr("restore_imports")(namings.back().name);
    for (const Naming& naming : namings) {
      if (naming.frozen == naming_of_imports || seat_->constants.has(naming.name)) continue;
      py::module_::import("tagwarden._constants").attr("import_file_of")(naming.name);
      catch_up_with_constants();
    }
  }

  /// Such as a cached_property makes, past __setattr__.
  void refuse_other_attributes() const {
    for (const py::handle attribute : self_.attr("__dict__")) {
      const auto name = attribute.cast<std::string>();
      if (name != "state" && !given_.contains(attribute))
        throw ReactionError("self." + name + " would not be saved: keep what changes in `state: State`");
    }
  }

  Bytes saved(py::handle state) const {
    Bytes bytes;
    declared_.state->save(bytes, state);
    return bytes;
  }

  /// Python has no const. So the state is taken away, and the class hands out a copy if the handler asks.
  void run_without_state(const Declaration::Handler& handler, const py::object& tardy) const {
    const py::object state = seat_->hidden_state = self_.attr("state");
    put(self_, "state", nullptr);
    py::object copy;
    const auto put_back = [&] {
      copy = self_.attr("__dict__").attr("get")("state", state);
      put(self_, "state", std::exchange(seat_->hidden_state, {}));
    };
    try {
      call(handler.function, self_, tardy);
    } catch (...) {
      put_back();
      throw;
    }
    put_back();
    if (!copy.is(state) && saved(copy) != saved(state)) {
      throw ReactionError("the tardy handler " + handler.function.attr("__qualname__").cast<std::string>() +
                          " changed the state: set an action, and change it in the reaction to that");
    }
  }

  const Declaration& declared_;
  std::uint32_t index_;
  std::shared_ptr<Seat> seat_;
  py::object context_;
  py::object late_imports_;  // A variable that is set in it by a handler's import that sets any other.
  py::object self_;
  py::object given_;  // The names of the attributes that the runtime set.
};

}  // namespace

std::unique_ptr<abi::Instance> make_federate(const Declaration& declared, const abi::Identity& identity) {
  return std::make_unique<PythonFederate>(declared, identity);
}

void run_reaction(detail::Frame& frame, const detail::Bound& bound) {
  static_cast<const PythonFederate*>(frame.params)->run(frame, bound.writes.front());
}

}  // namespace tw::python
