#include "node/directory_server.hpp"

#include "base/error.hpp"
#include "folder/files.hpp"
#include "folder/modules.hpp"
#include "net/listener.hpp"
#include "node/create.hpp"
#include "node/installed.hpp"

namespace tw::node {
namespace {

bool is_for_anyone(const protocol::Question& question) {
  return std::holds_alternative<protocol::Describe>(question) ||
         std::holds_alternative<protocol::GetGenerationEnd>(question) ||
         std::holds_alternative<protocol::FindEndedPorts>(question) ||
         std::holds_alternative<protocol::GetMissed>(question) ||
         std::holds_alternative<protocol::GetNodeChanges>(question) ||
         std::holds_alternative<protocol::FindPorts>(question) ||
         std::holds_alternative<protocol::FindSubscriber>(question);
}

}  // namespace

DirectoryServer::DirectoryServer(const Setup& setup, Controls& controls, Monitor& monitor, CodeReceiver& code,
                                 ChangeDesk& changes, BlackBox& black_box, Gossip::Adopt adopt,
                                 OnExit on_exit)
    : setup_(setup),
      controls_(controls),
      monitor_(monitor),
      code_(code),
      changes_(changes),
      black_box_(black_box),
      on_exit_(std::move(on_exit)),
      clients_(loop_, station_),
      gossip_(loop_.io(), station_, setup.known, setup.planned, std::move(adopt)),
      thread_([this] {
        while (!quitting_) loop_.turn(forever);
      }) {}

DirectoryServer::~DirectoryServer() {
  loop_.post([this] { quitting_ = true; });
}

void DirectoryServer::answer(net::Stream stream) {
  loop_.post([this, stream = std::move(stream)]() mutable {
    const std::shared_ptr<const trust::Peer> peer = stream.session ? stream.session->peer() : nullptr;
    clients_.add(
        std::move(stream),
        [this, peer](net::ClientTable::Id client, ByteView frame) { on_frame(client, frame, peer.get()); },
        [this](net::ClientTable::Id client) {
          uploads_.erase(client);
          replies_.erase(client);
        });
  });
}

void DirectoryServer::pass_on(net::Stream stream, TakeCall take) {
  if (SharedPermit simple = simple_permit(stream.peer()))
    return take(std::move(stream), [simple](ShardId /*any*/) { return simple; });
  loop_.post([this, stream = std::move(stream), take = std::move(take)]() mutable {
    PermitOf permits;
    try {
      if (!permits_) permits_.emplace(directory(), station_.warn);
      permits = permits_->find(*stream.peer());
    } catch (const std::exception& error) {
      return net::reject(std::move(stream), error.what());
    }
    take(std::move(stream), std::move(permits));
  });
}

void DirectoryServer::with_gossip(std::function<void(Gossip&)> work) {
  loop_.post([this, work = std::move(work)] { work(gossip_); });
}

void DirectoryServer::learn_names(std::vector<TypeFacts> claims) {
  loop_.post([this, claims = std::move(claims)] {
    new_names_.insert(new_names_.end(), claims.begin(), claims.end());
    has_all_names_ = true;
  });
}

void DirectoryServer::learn_subscribers(std::vector<history::SubscriberEdit> edits) {
  loop_.post([this, edits = std::move(edits)] { directory().add_subscribers(edits); });
}

void DirectoryServer::doubt_names() {
  loop_.post([this] { has_all_names_ = false; });
}

void DirectoryServer::on_frame(net::ClientTable::Id client, ByteView frame, const trust::Peer* peer) {
  protocol::Answer answer;
  try {
    const auto question = from_bytes<protocol::Question>(frame);
    if (peer != nullptr && !peer->operates() && !is_for_anyone(question))
      throw Error("that needs an operator's certificate");
    if (const auto* exit = std::get_if<protocol::Exit>(&question)) {
      starts_again_ = changes_.exit(exit->for_change) || exit->for_change || starts_again_;
      if (starts_again_) {
        // To clients it is an outage, after which they carry on. No other stop may take it for an exit.
        answer = exit->for_change ? protocol::Answer{protocol::Exiting{exit->outcome}}
                                  : protocol::Unknown{"it starts again, for a change"};
        clients_.send(client, to_bytes(answer));
        return on_exit_(exit->outcome, true);
      }
      clients_.hold_until_exit(client);
      clients_.send_to_all(to_bytes(protocol::Answer{protocol::Exiting{exit->outcome}}));
      return on_exit_(exit->outcome, false);
    }
    if (const auto* asked = std::get_if<protocol::GetReading>(&question))
      return clients_.send(client, to_bytes(protocol::Answer{monitor_.read(*asked)}));
    if (const auto* asked = std::get_if<protocol::GetNodeChanges>(&question))
      return clients_.send(client, to_bytes(protocol::Answer{gossip_.changes_since(asked->digest)}));
    if (std::holds_alternative<protocol::GetInstalled>(question))
      return clients_.send(client, to_bytes(protocol::Answer{examine_installed()}));
    if (const auto* told = std::get_if<protocol::NodeGossip>(&question))
      return clients_.send(client, to_bytes(protocol::Answer{gossip_.answer(*told)}));
    if (const auto* asked = std::get_if<protocol::AskBlackBox>(&question))
      return ask_black_box(client, *asked);
    if (const std::optional<protocol::Answer> done = transfer(client, question))
      return clients_.send(client, to_bytes(*done));
    if (const std::optional<protocol::Answer> past = ended_.answer(question, peer))
      return clients_.send(client, to_bytes(*past));
    if (std::holds_alternative<protocol::GetPlan>(question)) {
      protocol::StoredPlan plan{setup_.folder.identity().plan_fingerprint,
                                folder::read_file(setup_.folder.path() / folder::plan_file),
                                to_ticket(setup_.folder.identity()), setup_.modules.first,
                                setup_.modules.names};
      return clients_.send(client, to_bytes(protocol::Answer{std::move(plan)}));
    }
    std::optional<protocol::NodeStatus> own = controls_.answer(question);
    answer = own ? std::move(*own) : directory().answer(question);
    if (auto* ports = std::get_if<protocol::Ports>(&answer)) {
      ports->generation = station_.generation;
      ports->has_all_names = has_all_names_;
    }
    if (auto* overview = std::get_if<protocol::Overview>(&answer)) overview->take(gossip_.changes_since(0));
  } catch (const DecodeError& error) {
    answer = protocol::Unknown{std::string{"the question is malformed: "} + error.what()};
  } catch (const std::exception& error) {
    answer = protocol::Unknown{error.what()};
  }
  clients_.send(client, to_bytes(answer));
}

void DirectoryServer::ask_black_box(net::ClientTable::Id client, const protocol::AskBlackBox& asked) {
  replies_[client].clear();
  black_box_.ask(asked.request, [this, client](std::shared_future<Bytes> reply) {
    loop_.post([this, client, reply = std::move(reply)] {
      if (!replies_.contains(client)) return;
      protocol::Answer answer = protocol::Taken{};
      try {
        replies_[client] = reply.get();
      } catch (const std::exception& error) {
        answer = protocol::Unknown{error.what()};
      }
      clients_.send(client, to_bytes(answer));
    });
  });
}

std::optional<protocol::Answer> DirectoryServer::transfer(net::ClientTable::Id client,
                                                          const protocol::Question& question) {
  if (const auto* asked = std::get_if<protocol::Download>(&question)) {
    if (CodeLender::serves(*asked)) return lender_.read(*asked);
    if (!asked->name.empty()) return OfferedFiles{setup_.folder.path()}.read(*asked);
    const ByteView reply = replies_[client];
    const ByteView rest = reply.subspan(std::min(asked->offset, reply.size()));
    return protocol::FilePiece{reply.size(),
                               copy_of(rest.first(std::min(rest.size(), protocol::file_piece_bytes)))};
  }
  if (const auto* piece = std::get_if<protocol::Upload>(&question)) {
    Bytes& file = uploads_[client];
    if (file.size() + piece->bytes.size() > protocol::most_upload_bytes)
      throw Error("a file may have {} MiB when compressed", protocol::most_upload_bytes >> 20U);
    file.insert(file.end(), piece->bytes.begin(), piece->bytes.end());
  } else if (const auto* order = std::get_if<protocol::TakeCode>(&question)) {
    code_.take(order->code, std::exchange(uploads_[client], {}), order->only_keeps);
  } else if (const auto* move = std::get_if<protocol::MoveDevices>(&question)) {
    code_.move_devices(move->modules);
  } else if (const auto* change = std::get_if<protocol::PrepareChange>(&question)) {
    changes_.prepare(*change, std::exchange(uploads_[client], {}));
  } else if (const auto* room = std::get_if<protocol::HoldRoom>(&question)) {
    changes_.hold_room(*room);
  } else if (std::holds_alternative<protocol::ForeseeChange>(question)) {
    changes_.foresee();
  } else {
    return std::nullopt;
  }
  return protocol::Taken{};
}

directory::Directory& DirectoryServer::directory() {
  if (!directory_) directory_.emplace(plan_.emplace(setup_.load_plan()));
  if (!new_names_.empty()) directory_->add_claims(std::exchange(new_names_, {}));
  return *directory_;
}

}  // namespace tw::node
