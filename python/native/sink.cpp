#include <fmt/core.h>

#include <boost/interprocess/sync/interprocess_semaphore.hpp>

#include "native/calls.hpp"
#include "native/declaration.hpp"
#include "tagwarden/sink.hpp"

namespace tw::python {
namespace {

class PythonSink final : public abi::Instance {
 public:
  PythonSink(const Declaration& declared, const abi::Identity& identity)
      : declared_(declared),
        name_(identity.name),
        self_(blank_instance(declared, identity)),
        delivery_type_(py::module_::import("tagwarden.sink").attr("Delivery")) {
    self_.attr("__init__")();
    self_.attr("open")();
    if (declared.info.has_fail_safe) caller_ = std::thread{[this] { serve_lapses(); }};
  }

  PythonSink(const PythonSink&) = delete;
  PythonSink& operator=(const PythonSink&) = delete;

  ~PythonSink() override {
    const Entry entry;
    if (caller_.joinable()) {
      closing_ = true;
      wake_.post();
      unlocked([&] { caller_.join(); });
    }
    self_ = delivery_type_ = {};
  }

  void deliver(const abi::Delivery& got) override {
    const Declaration::Handler& handler = declared_.handlers[got.port];
    call_python([&] {
      call(handler.function, self_,
           delivery_type_(handler.argument->decode(got.payload), name_, declared_.info.inputs[got.port].name,
                          got.slot, got.tag, got.lag, got.stale, got.tardy));
    });
  }

  /// The caller holds a lock that real-time threads need for their own sinks, so it must not wait for the
  /// GIL.
  void fail_safe() override {
    if (!lapsed_.exchange(true)) wake_.post();
  }

 private:
  void serve_lapses() {
    ::pthread_setname_np(::pthread_self(), "python lapses");
    for (bool last = false; !last;) {
      wake_.wait();
      last = closing_;
      if (!lapsed_.exchange(false)) continue;
      try {
        call_python([&] { self_.attr("fail_safe")(); });
      } catch (const std::exception& error) {
        fmt::print(stderr, "the fail-safe of {} failed: {}\n", name_, error.what());
      }
    }
  }

  const Declaration& declared_;
  std::string name_;
  py::object self_;
  py::object delivery_type_;
  std::atomic<bool> lapsed_ = false;
  std::atomic<bool> closing_ = false;
  boost::interprocess::interprocess_semaphore wake_{0};
  std::thread caller_;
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
