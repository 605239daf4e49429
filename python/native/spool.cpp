#include "native/client.hpp"
#include "tagwarden/client_spool.hpp"

namespace tw::python {
namespace {

struct PythonSpool {
  Closable<RawSpool> spool;
  SharedCodec codec;
  std::shared_ptr<Mailbox<std::string>> trouble;
  tw::detail::HomeProcess home;

  /// For a call that waits only for the disk. Ctrl-C must not leave it open whether a message was taken.
  template <class Call>
  [[nodiscard]] auto syncing(Call call) const {
    return unlocked([&, held = spool.get()] { return std::invoke(call, *held); });
  }
};

PythonSpool open_spool(const std::vector<std::string>& addresses, const std::filesystem::path& identity,
                       const std::filesystem::path& file, const std::string& port, const std::string& pool,
                       const std::string& holder, Duration keep, Duration progress_every,
                       const SharedCodec& declared, const SubjectsAndSenses& facts) {
  const auto trouble = std::make_shared<Mailbox<std::string>>();
  const auto keep_trouble = [trouble](const std::string& text) {
    trouble->open([&](std::string& last) { last = text; });
  };
  const auto connect = [=] { return Client{addresses, {.identity = identity}}; };
  const Expected type = Codecs{declared, facts}.expected().value();
  auto opened = unlocked([&] {
    return std::make_shared<RawSpool>(
        SpoolOptions{file, port, pool, holder, keep, progress_every, keep_trouble}, connect,
        RawSpool::Type{type.schema, type.facts});
  });
  return {{"spool", std::move(opened)}, declared, trouble};
}

std::uint64_t publish_spooled(const PythonSpool& self, const py::tuple& values) {
  std::vector<Bytes> payloads(values.size());
  for (std::size_t i = 0; i < values.size(); ++i) self.codec->encode(payloads[i], values[i]);
  return self.syncing([&](RawSpool& spool) { return spool.send(payloads); });
}

/// In short waits, since a thread that Ctrl-C left behind would keep the file open.
void flush_spool(const PythonSpool& self, Duration timeout) {
  std::uint64_t unsaved = self.syncing(&RawSpool::unsaved);
  for (Duration left = timeout;; check_signals()) {
    try {
      return self.syncing([&](RawSpool& spool) { spool.flush(std::min(left, between_signal_checks)); });
    } catch (const Unavailable&) {
      const std::uint64_t before = std::exchange(unsaved, self.syncing(&RawSpool::unsaved));
      left = unsaved < before ? timeout : left - between_signal_checks;
      if (left <= Duration{}) throw;
    }
  }
}

}  // namespace

void bind_spool(py::module_& core) {
  using Self = const PythonSpool&;
  py::class_<PythonSpool>(core, "Spool")
      .def(py::init(&open_spool))
      .def("publish", publish_spooled)
      .def("flush", flush_spool)
      .def("sign_on", [](Self self) { self.syncing(&RawSpool::sign_on); })
      .def("sign_off",
           [](Self self, std::uint8_t why) {
             self.syncing([&](RawSpool& spool) { spool.sign_off(Sign{why}); });
           })
      .def("discard",
           [](Self self, std::uint64_t number) {
             return bytes_of(self.syncing([&](RawSpool& spool) { return spool.discard(number); }));
           })
      .def("taken", [](Self self) { return self.syncing(&RawSpool::taken); })
      .def("unsaved", [](Self self) { return self.syncing(&RawSpool::unsaved); })
      .def("trouble",
           [](Self self) {
             self.home.require("spool");
             return text_of(self.trouble->open([](const std::string& last) { return last; }));
           })
      .def("close", [](PythonSpool& self) { self.spool.close(); });
}

}  // namespace tw::python
