#include "client/node_call.hpp"

namespace tw::client {

NodeCall::NodeCall(const Address& address, const std::shared_ptr<trust::Credentials>& credentials,
                   Duration patience, std::optional<Levels> levels)
    : patience_(patience),
      connection_(io_, address, protocol::DirectoryPurpose{}, credentials, nullptr,
                  {.frame = [this](ByteView frame) { answer_ = from_bytes<protocol::Answer>(frame); },
                   .closed = [this](const std::string& cause) { failure_ = cause; }},
                  levels) {}

protocol::Answer NodeCall::answer_to(const protocol::Question& question) {
  if (!failure_) connection_.send(question);
  const Instant end = instant_in(patience_);
  while (!answer_ && !failure_) {
    if (io_.run_one_until(end) == 0) failure_ = "no answer";
  }
  if (!answer_) throw Unavailable(failure_.value());
  return *std::exchange(answer_, std::nullopt);
}

void NodeCall::upload(ByteView file) {
  while (!file.empty())
    ask<protocol::Taken>(
        protocol::Upload{copy_of(take(file, std::min(file.size(), protocol::file_piece_bytes)))});
}

std::optional<Bytes> NodeCall::download(const std::string& name) {
  Bytes file;
  while (true) {
    const auto piece = ask<protocol::FilePiece>(protocol::Download{name, file.size()});
    if (!piece.file_size) return std::nullopt;
    file.insert(file.end(), piece.bytes.begin(), piece.bytes.end());
    if (file.size() >= *piece.file_size) return file;
    if (piece.bytes.empty()) throw ClientError("it sent only part of " + name);
  }
}

}  // namespace tw::client
