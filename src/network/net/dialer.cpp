#include "net/dialer.hpp"

#include <pthread.h>

#include "protocol/handshake.hpp"

namespace tw::net {

/// Its timer's wait owns it.
struct Dialer::Call {
  asio::steady_timer timer;
  std::shared_ptr<Connection> connection;
};

Dialer::Dialer(std::shared_ptr<trust::Credentials> credentials)
    : credentials_(std::move(credentials)), thread_([this] {
        ::pthread_setname_np(::pthread_self(), "dialer");
        while (!quitting_) loop_.turn(forever);
      }) {}

Dialer::~Dialer() {
  loop_.post([this] { quitting_ = true; });
}

void Dialer::secure(Tcp::socket socket, Duration limit, std::function<void(Outcome)> done) {
  loop_.post([this, socket = moved_to(loop_, std::move(socket)), limit, done = std::move(done)]() mutable {
    begin(std::move(socket), limit, done);
  });
}

void Dialer::begin(Tcp::socket socket, Duration limit, const std::function<void(Outcome)>& done) {
  const auto owner = std::make_shared<Call>(Call{asio::steady_timer{loop_.io(), limit}});
  Call* call = owner.get();
  owner->timer.async_wait([owner](ErrorCode /*cancelled*/) { owner->connection->close(); });
  Connection::Handlers handlers{.closed =
                                    [call, done](const std::string& reason, bool fault) {
                                      call->timer.cancel();
                                      done({.failure = reason, .refusal = fault});
                                    },
                                .secured =
                                    [call, done] {
                                      call->timer.cancel();
                                      done({.stream = call->connection->release()});
                                    }};
  Stream stream{std::move(socket), framing::FrameReader{protocol::max_handshake_bytes},
                std::make_unique<trust::Session>(credentials_, trust::Session::Side::caller)};
  call->connection = Connection::open(loop_, std::move(stream), std::move(handlers));
}

}  // namespace tw::net
