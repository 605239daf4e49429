#include "trust/session.hpp"

#include <algorithm>
#include <cstring>

#include "trust/certificate.hpp"

namespace tw::trust {
namespace {

/// AES-GCM is good for about 2^24 records under one key, and OpenSSL 3.0 does not count them.
constexpr std::size_t records_per_key = std::size_t{1} << 20U;

constexpr std::uint8_t handshake_record = 22;
// Lists of one protocol, as a caller offers them by ALPN. The first byte is the name's length.
constexpr std::string_view of_staff = "\x0dtagwarden/ops";
constexpr std::string_view of_patient_client = "\x0ftagwarden/later";

void offer(SSL* ssl, std::string_view list) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(list.data());
  must(SSL_set_alpn_protos(ssl, bytes, list.size()) == 0 ? 1 : 0);
}

}  // namespace

/// Lets OpenSSL read and write the session's own buffers. Its memory streams would copy each byte again.
struct Session::Wiring {
  static int read(BIO* stream, char* out, std::size_t most, std::size_t* count) {
    ByteView* wire = static_cast<Session*>(BIO_get_data(stream))->incoming_;
    BIO_clear_retry_flags(stream);
    *count = wire != nullptr ? std::min(most, wire->size()) : 0;
    if (*count == 0) {
      BIO_set_retry_read(stream);
      return 0;
    }
    std::memcpy(out, wire->data(), *count);
    *wire = wire->subspan(*count);
    return 1;
  }

  static int write(BIO* stream, const char* bytes, std::size_t size, std::size_t* count) {
    append(static_cast<Session*>(BIO_get_data(stream))->outgoing,
           ByteView{reinterpret_cast<const std::uint8_t*>(bytes), size});
    *count = size;
    return 1;
  }

  static long control(BIO* /*stream*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* method() {
    static const BIO_METHOD* const made = [] {
      BIO_METHOD* method = must(BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session"));
      BIO_meth_set_read_ex(method, read);
      BIO_meth_set_write_ex(method, write);
      BIO_meth_set_ctrl(method, control);
      return method;
    }();
    return made;
  }
};

Session::Session(std::shared_ptr<Credentials> credentials, Side side, bool can_wait)
    : credentials_(std::move(credentials)),
      renewals_(credentials_->renewals_),
      ssl_(must(SSL_new(credentials_->context().get())), SSL_free) {
  BIO* stream = must(BIO_new(Wiring::method()));
  BIO_set_data(stream, this);
  BIO_set_init(stream, 1);
  SSL_set_bio(ssl_.get(), stream, stream);
  if (side == Side::caller) {
    SSL_set_connect_state(ssl_.get());
    const bool is_client = credentials_->holder().role == Role::client;
    if (!is_client || can_wait) offer(ssl_.get(), is_client ? of_patient_client : of_staff);
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

Session::~Session() = default;

Session::Turn Session::turn_of(ByteView first_bytes) {
  const auto has = [&](std::string_view list) { return !std::ranges::search(first_bytes, list).empty(); };
  if (first_bytes.empty() || first_bytes.front() != handshake_record || has(of_staff)) return Turn::at_once;
  return has(of_patient_client) ? Turn::later : Turn::soon;
}

std::size_t Session::open(ByteView& wire, std::span<std::uint8_t> plain) {
  ERR_clear_error();
  incoming_ = &wire;
  std::size_t opened = 0;
  if (peer_ || shake_hands()) check(SSL_read_ex(ssl_.get(), plain.data(), plain.size(), &opened));
  incoming_ = nullptr;
  return opened;
}

bool Session::shake_hands() {
  const int result = SSL_do_handshake(ssl_.get());
  check(result);
  if (result != 1) return false;
  auto peer = credentials_->admit(must(SSL_get0_peer_certificate(ssl_.get())), SSL_get_SSL_CTX(ssl_.get()));
  if (SSL_is_server(ssl_.get()) == 0 && peer->role != Role::node)
    throw Error("its certificate is {}'s, and not a node's", peer->label());
  peer_ = std::move(peer);
  return true;
}

void Session::seal(ByteView plain) {
  incoming_ = nullptr;
  records_under_key_ += plain.size() / record_bytes + 1;
  if (records_under_key_ > records_per_key) {
    must(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED));
    records_under_key_ = 0;
  }
  std::size_t taken = 0;
  must(SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &taken));
}

void Session::check(int result) const {
  if (result == 1) return;
  const int kind = SSL_get_error(ssl_.get(), result);
  if (kind == SSL_ERROR_WANT_READ) return;
  if (kind == SSL_ERROR_ZERO_RETURN) throw Error("it ended the encrypted connection");
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string cause = take_failure();
  if (const long verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK)
    throw Error("its certificate is not valid here: {}", describe_fault(verdict));
  if (reason > SSL_AD_REASON_OFFSET && reason < SSL_AD_REASON_OFFSET + 256)
    throw Error("it refuses us: {}", SSL_alert_desc_string_long(reason - SSL_AD_REASON_OFFSET));
  throw Error("TLS failed: {}", cause);
}

}  // namespace tw::trust
