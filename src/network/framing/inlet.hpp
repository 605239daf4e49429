#pragma once

// Between a socket's bytes and frames, on a connection that is encrypted.

#include "framing/frame.hpp"
#include "trust/session.hpp"

namespace tw::framing {

/// Room for encrypted bytes on their way in. It grows only while reads fill it.
class Inlet {
 public:
  std::span<std::uint8_t> space(std::size_t most_bytes) {
    if (filled_up_ && buffer_.size() < most_bytes) buffer_.resize(std::max(first_bytes, 2 * buffer_.size()));
    return buffer_;
  }

  /// Decrypts what a read has put in `space`. Throws Error, and then `reader` has all that was sound.
  void pour(std::size_t bytes, trust::Session& session, FrameReader& reader) {
    if (bytes > 0) filled_up_ = bytes == buffer_.size();
    ByteView wire = ByteView{buffer_}.first(bytes);
    while (const std::size_t opened = session.open(wire, reader.space())) reader.filled(opened);
  }

  /// Whether a connection's first bytes, in `space`, are plainly not TLS.
  [[nodiscard]] bool starts_plain(std::size_t bytes) const {
    return bytes >= 2 && (buffer_[0] != tls_handshake || buffer_[1] != tls_major_version);
  }

 private:
  static constexpr std::size_t first_bytes = std::size_t{4} << 10U;
  static constexpr std::uint8_t tls_handshake = 22;
  static constexpr std::uint8_t tls_major_version = 3;

  Bytes buffer_;
  bool filled_up_ = true;
};

}  // namespace tw::framing
