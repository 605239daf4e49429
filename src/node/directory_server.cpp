#include "node/directory_server.hpp"

namespace tw::node {

DirectoryServer::DirectoryServer(const net::Station& station, std::function<Plan()> load_plan, OnExit on_exit)
    : load_plan_(std::move(load_plan)),
      on_exit_(std::move(on_exit)),
      clients_(loop_, station),
      thread_([this] {
        while (!quitting_) loop_.turn(forever);
      }) {}

DirectoryServer::~DirectoryServer() {
  loop_.post([this] { quitting_ = true; });
}

void DirectoryServer::answer(net::Stream stream) {
  loop_.post([this, stream = std::move(stream)]() mutable {
    clients_.add(
        std::move(stream), [this](net::ClientTable::Id client, ByteView frame) { on_frame(client, frame); },
        [](net::ClientTable::Id /*client*/) {});
  });
}

void DirectoryServer::on_frame(net::ClientTable::Id client, ByteView frame) {
  protocol::Answer answer;
  try {
    const auto question = from_bytes<protocol::Question>(frame);
    if (const auto* exit = std::get_if<protocol::Exit>(&question)) {
      clients_.send_to_all(to_bytes(protocol::Answer{protocol::Exiting{exit->outcome}}));
      return on_exit_(exit->outcome);
    }
    answer = directory().answer(question);
  } catch (const DecodeError& error) {
    answer = protocol::Unknown{std::string{"the question is malformed: "} + error.what()};
  } catch (const std::exception& error) {
    answer = protocol::Unknown{error.what()};
  }
  clients_.send(client, to_bytes(answer));
}

directory::Directory& DirectoryServer::directory() {
  if (!directory_) directory_.emplace(plan_.emplace(load_plan_()));
  return *directory_;
}

}  // namespace tw::node
