#include <condition_variable>

#include "client/device_stops.hpp"
#include "native/client.hpp"
#include "native/lapses.hpp"
#include "tagwarden/client_roamer.hpp"

namespace tw::python {
namespace {

/// What a roamer's threads leave for Python. None of them takes the GIL, so a busy interpreter delays no
/// stop.
struct RoamerNews {
  Mailbox<Lapses> lapses;
  std::atomic<std::size_t> open_calls = 0;  // Of `on_lapse`.
  std::vector<std::string> troubles;
  std::mutex mutex;
  std::condition_variable arrived;
  std::atomic<bool> has_arrival = false;
  const std::function<void(std::span<const ByteView>)>* obey = nullptr;  // During a poll.
};

/// It owns the pipe `wake` once it is made.
class OpenRoamer {
 public:
  OpenRoamer(const Client& client, RoamerOptions options, const Expected& command,
             std::shared_ptr<RoamerNews> shared, bool has_on_lapse, int wake)
      : news_(std::move(shared)), wake_(wake) {
    RoamerNews& news = *news_;
    options.fail_safe = [&news, has_on_lapse, wake] {
      if (!has_on_lapse) return;
      ++news.open_calls;
      tell_of_lapse(news.lapses, wake, 0, "");
    };
    options.on_trouble = [&news](const std::string& text) { news.troubles.push_back(text); };
    options.on_arrival = [&news] {
      const std::scoped_lock lock(news.mutex);
      news.has_arrival = true;
      news.arrived.notify_one();
    };
    // An `on_lapse` that is still to come would undo the command.
    roamer_.emplace(client, std::move(options), command.schema, command.facts,
                    [&news](std::span<const ByteView> latest) {
                      if (news.open_calls == 0) (*news.obey)(latest);
                    });
  }
  OpenRoamer(const OpenRoamer&) = delete;
  OpenRoamer& operator=(const OpenRoamer&) = delete;

  ~OpenRoamer() {
    roamer_.reset();
    if (!home_.is_this_one()) return;
    tell_of_lapse(news_->lapses, wake_, std::nullopt, "");
    ::close(wake_);
  }

  RawRoamer& roamer() {
    home_.require("roamer");
    return roamer_.value();
  }

 private:
  tw::detail::HomeProcess home_;
  std::shared_ptr<RoamerNews> news_;
  int wake_;
  std::optional<RawRoamer> roamer_;
};

struct PythonRoamer {
  std::shared_ptr<RoamerNews> news;
  Closable<OpenRoamer> open;
  SharedCodec commands;
  std::vector<SharedCodec> ports{};

  [[nodiscard]] RawRoamer& roamer() const { return open.get()->roamer(); }
};

PythonRoamer open_roamer(const PythonClient& client, std::string holder, std::string commands,
                         const SharedCodec& declared, const SubjectsAndSenses& facts, const Device& device,
                         std::size_t window_bytes, int wake) {
  const auto& [period, deadline, write, command, has_own_watchdog, has_on_lapse] = device;
  RoamerOptions options{.holder = std::move(holder),
                        .commands = std::move(commands),
                        .schedule = {period, deadline},
                        .command = command,
                        .has_own_watchdog = has_own_watchdog,
                        .window_bytes = window_bytes};
  if (write) options.write = {write->first, write->second};
  const auto news = std::make_shared<RoamerNews>();
  const Expected type = Codecs{declared, facts}.expected().value();
  auto open = unlocked([&, held = client.client.get(), calls = has_on_lapse] {
    return std::make_shared<OpenRoamer>(*held, std::move(options), type, news, calls, wake);
  });
  return {news, {"roamer", std::move(open)}, declared};
}

/// Returns the troubles since the last call.
std::vector<std::string> poll_roamer(const PythonRoamer& self, const py::function& obey, Duration wait) {
  RoamerNews& news = *self.news;
  if (wait > Duration{} && !news.has_arrival) {
    unlocked([&] {
      std::unique_lock lock(news.mutex);
      news.arrived.wait_for(lock, wait, [&] { return news.has_arrival.load(); });
    });
  }
  const std::shared_ptr<OpenRoamer> kept = self.open.get();
  if (news.obey != nullptr) throw ClientError("the roamer is being polled already");
  const std::function<void(std::span<const ByteView>)> call = [&](std::span<const ByteView> latest) {
    py::list all;
    for (const ByteView command : latest) all.append(self.commands->decode(command));
    obey(all);
  };
  news.obey = &call;
  news.has_arrival = false;
  const auto end = [](RoamerNews* polled) { polled->obey = nullptr; };
  const std::unique_ptr<RoamerNews, decltype(end)> polling{&news, end};
  kept->roamer().poll();
  return std::exchange(news.troubles, {});
}

}  // namespace

void bind_roamer(py::module_& core) {
  py::class_<PythonRoamer>(core, "Roamer")
      .def(py::init(&open_roamer))
      .def("port",
           [](PythonRoamer& self, const std::string& bank, const SharedCodec& declared,
              const SubjectsAndSenses& facts) {
             Expected type = Codecs{declared, facts}.expected().value();
             const std::size_t place =
                 self.roamer().raw_port(bank, std::move(type.schema), std::move(type.facts));
             self.ports.push_back(declared);
             return place;
           })
      .def("stay_in", [](const PythonRoamer& self, const std::vector<std::string>& pools,
                         std::uint8_t why) { self.roamer().stay_in(pools, Sign{why}); })
      .def("counts",
           [](const PythonRoamer& self, const std::string& pool) { return self.roamer().counts(pool); })
      .def("is_signed_off", [](const PythonRoamer& self) { return self.roamer().is_signed_off(); })
      .def("publish",
           [](const PythonRoamer& self, std::size_t port, py::handle value, Tag tag, Tag next) {
             Bytes payload;
             self.ports.at(port)->encode(payload, value);
             self.roamer().send(port, payload, tag, next);
           })
      .def("advance", [](const PythonRoamer& self, std::size_t port,
                         Tag next) { self.roamer().raw_advance(port, next); })
      .def("together",
           [](const PythonRoamer& self, const py::function& sends) {
             std::shared_ptr { self.open.get() } -> roamer().together([&] { sends(); });
           })
      .def("dropped", [](const PythonRoamer& self) { return self.roamer().dropped(); })
      .def("poll", &poll_roamer)
      .def("take_lapses",
           [](const PythonRoamer& self) {
             return self.news->lapses.open([](Lapses& all) { return std::exchange(all, {}); });
           })
      .def("end_call", [](const PythonRoamer& self, std::size_t /*device*/) { --self.news->open_calls; })
      .def("close", [](PythonRoamer& self) {
        if (!self.open.is_open()) return;
        // A poll that is under way keeps it open, and must obey nothing more.
        if (self.open.get().use_count() > 1) {
          unlocked([kept = self.open.get()]() mutable {
            std::exchange(kept, {})->roamer().stop(client::DeviceStops::patience_at_close);
          });
        }
        if (self.open.is_open()) self.open.close();
      });
}

}  // namespace tw::python
