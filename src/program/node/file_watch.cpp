#include "node/file_watch.hpp"

namespace tw::node {

ChangePeers::ChangePeers(const change::Order& order, const Cluster& filed,
                         std::shared_ptr<trust::Credentials> credentials)
    : credentials_(std::move(credentials)) {
  for (const protocol::NodeEntry& node : order.nodes) {
    const client::Address ordered{node.host, node.port};
    const NodeId today = filed.find(node.name);
    addresses_.push_back({ordered, today == none
                                       ? ordered
                                       : client::Address{filed.nodes[today].host, filed.nodes[today].port}});
  }
}

void ChangePeers::turn(Duration wait) {
  constexpr Duration longest_turn = std::chrono::milliseconds{200};
  for (FileWatch* const watch : watches_) watch->poll();
  io_.run_one_for(wait);
  io_.poll();
  const auto now = std::chrono::steady_clock::now();
  now_ += std::min<Duration>(now - std::exchange(turned_at_, now), longest_turn);
}

FileWatch::FileWatch(ChangePeers& peers, std::size_t node, std::string name, Wants wants, Duration interval)
    : peers_(peers), node_(node), name_(std::move(name)), wants_(wants), interval_(interval) {
  peers_.watches_.insert(this);
}

void FileWatch::poll() {
  if (asked_at_ && limit_.gives_up_on(*call_, peers_.now() - *asked_at_)) give_up_call();
  if (asked_at_ || peers_.now() < ask_at_ || (file && wants_ != Wants::news)) return;
  if (!call_) {
    call_ = std::make_unique<client::Connection>(
        peers_.io_, addresses_.front(), protocol::DirectoryPurpose{}, peers_.credentials_, nullptr,
        client::Call::Handlers{
            .frame = [this](ByteView frame) { on_answer(from_bytes<protocol::Answer>(frame)); },
            .closed =
                [this](const std::string& /*cause*/) {
                  has_hung_up_ = true;
                  give_up_call();
                }});
  }
  ask();
}

void FileWatch::ask() {
  const std::uint64_t offset =
      wants_ == Wants::presence ? std::numeric_limits<std::uint64_t>::max() : pieces_.size();
  call_->send(protocol::Question{protocol::Download{name_, offset}});
  asked_at_ = peers_.now();
}

void FileWatch::on_answer(const protocol::Answer& answer) {
  const auto* piece = std::get_if<protocol::FilePiece>(&answer);
  if (piece == nullptr) return give_up_call();
  peers_.addresses_[node_] = addresses_;
  has_hung_up_ = false;
  asked_at_.reset();
  answered_at_ = peers_.now();
  ask_at_ = answered_at_ + interval_;
  if (!piece->file_size) return pieces_.clear();
  served_at_ = answered_at_;
  append(pieces_, piece->bytes);
  if (wants_ == Wants::presence || pieces_.size() == *piece->file_size) {
    file = std::exchange(pieces_, {});
  } else if (piece->bytes.empty()) {
    pieces_.clear();  // It has been replaced meanwhile.
  } else {
    ask();
  }
}

void FileWatch::give_up_call() {
  call_.reset();
  asked_at_.reset();
  pieces_.clear();
  ask_at_ = peers_.now() + interval_;
  std::ranges::reverse(addresses_);
}

}  // namespace tw::node
