#include "node/code_lender.hpp"

namespace tw::node {

bool CodeLender::serves(const protocol::Download& asked) {
  return asked.name.starts_with(folder::kept_code_prefix) ||
         asked.name.starts_with(protocol::module_list_download) ||
         asked.name == protocol::host_modules_download;
}

protocol::FilePiece CodeLender::read(const protocol::Download& asked) {
  if (asked.name != name_ || encoded_.empty()) encoded_ = encode(asked.name);
  name_ = asked.name;
  if (encoded_.empty()) return {};
  const ByteView rest = ByteView{encoded_}.subspan(std::min<std::size_t>(asked.offset, encoded_.size()));
  protocol::FilePiece piece{encoded_.size(),
                            copy_of(rest.first(std::min(rest.size(), protocol::file_piece_bytes)))};
  if (piece.bytes.size() == rest.size()) encoded_ = Bytes{};
  return piece;
}

Bytes CodeLender::encode(const std::string& name) const {
  if (name == protocol::host_modules_download) return to_bytes(setup_.host_modules);
  if (name == protocol::module_list_download ||
      name == protocol::module_list_download_of(setup_.station.plan))
    return to_bytes(folder::load_module_list(setup_.folder.path()).value());
  if (!name.starts_with(folder::kept_code_prefix)) return {};
  const std::optional<folder::StoredModule> module = folder::read_module(
      setup_.folder.path(), std::strtoull(name.substr(folder::kept_code_prefix.size()).c_str(), nullptr, 16));
  return module ? to_bytes(module->files) : Bytes{};
}

}  // namespace tw::node
