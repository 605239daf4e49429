#pragma once

// From a socket's reads to frames, for nodes and clients alike. `session` is null where nothing is encrypted.

#include <boost/asio/buffer.hpp>
#include <boost/asio/error.hpp>

#include "framing/frame.hpp"
#include "trust/session.hpp"

namespace tw::framing {

inline constexpr const char* lapsed_certificate = "its certificate has expired or been withdrawn";

inline std::string why_read_failed(const boost::system::error_code& error) {
  return error == boost::asio::error::eof ? "it closed the connection" : error.message();
}

/// Plain bytes go straight to the reader. Encrypted ones pass through here, in room that grows only while
/// reads fill it.
class ReadBuffer {
 public:
  boost::asio::mutable_buffer space(const trust::Session* session, FrameReader& reader,
                                    std::size_t most_encrypted_bytes) {
    if (session != nullptr && filled_up_ && encrypted_.size() < most_encrypted_bytes)
      encrypted_.resize(std::max(first_bytes, 2 * encrypted_.size()));
    const std::span<std::uint8_t> room = session != nullptr ? std::span{encrypted_} : reader.space();
    return {room.data(), room.size()};
  }

  /// Gives `reader` what a read has put in `space`. Throws Error, and then `reader` has all that was sound.
  void filled(std::size_t bytes, trust::Session* session, FrameReader& reader) {
    if (session == nullptr) return reader.filled(bytes);
    if (bytes > 0) filled_up_ = bytes == encrypted_.size();
    ByteView wire = ByteView{encrypted_}.first(bytes);
    while (const std::size_t opened = session->open(wire, reader.space())) reader.filled(opened);
  }

  /// Whether the first bytes of a connection that has a session, in `space`, are plainly not TLS.
  [[nodiscard]] bool starts_plain(std::size_t bytes) const {
    return bytes >= 2 && (encrypted_[0] != tls_handshake || encrypted_[1] != tls_major_version);
  }

 private:
  static constexpr std::size_t first_bytes = std::size_t{4} << 10U;
  static constexpr std::uint8_t tls_handshake = 22;
  static constexpr std::uint8_t tls_major_version = 3;

  Bytes encrypted_;
  bool filled_up_ = true;
};

}  // namespace tw::framing
