#include "tagwarden/sink.hpp"

#include <chrono>

#include "base/python_hooks.hpp"
#include "native/calls.hpp"
#include "native/declaration.hpp"
#include "native/gap.hpp"

namespace tw::python {
namespace {

class PythonSink final : public abi::Instance, public LateJudge {
 public:
  PythonSink(const Declaration& declared, const abi::Identity& identity)
      : declared_(declared),
        name_(identity.name),
        self_(blank_instance(declared, identity)),
        delivery_type_(py::module_::import("tagwarden.sink").attr("Delivery")) {
    self_.attr("__init__")();
    require_finished(self_.attr("open")());
  }

  PythonSink(const PythonSink&) = delete;
  PythonSink& operator=(const PythonSink&) = delete;

  ~PythonSink() override {
    const Entry entry;
    self_ = delivery_type_ = {};
  }

  void deliver(const abi::Delivery& got) override {
    const Declaration::Handler& handler = declared_.handlers[got.port];
    const auto given = std::chrono::steady_clock::now();
    call_python([&] {
      const py::object value = handler.argument->decode(got.payload);
      // The GIL may have been long in coming.
      const Duration lag = got.lag + (std::chrono::steady_clock::now() - given);
      stale_ = got.stale || lag > got.deadline;
      call(handler.function, self_,
           delivery_type_(value, name_, declared_.info.inputs[got.port].name, got.slot, got.tag, lag, stale_,
                          got.tardy, gap_of(got.gap)));
    });
  }

  [[nodiscard]] bool last_was_stale() const override { return stale_; }

  void fail_safe() override {
    call_python([&] { require_finished(self_.attr("fail_safe")()); });
  }

 private:
  const Declaration& declared_;
  std::string name_;
  py::object self_;
  py::object delivery_type_;
  bool stale_ = false;
};

}  // namespace

std::unique_ptr<abi::Instance> make_sink(const Declaration& declared, const abi::Identity& identity) {
  return std::make_unique<PythonSink>(declared, identity);
}

void bind_sink(py::module_& core) {
  core.def("delivery_id", [](std::string_view sink, std::string_view input, std::uint32_t slot, Tag tag) {
    return Delivery<Nothing>{{}, sink, input, slot, tag}.id();
  });
}

}  // namespace tw::python
