#pragma once

#include <mutex>

#include "native/bindings.hpp"
#include "tagwarden/client.hpp"

namespace tw::python {

/// What the client's thread leaves for Python to fetch. That thread never takes the GIL, so a busy
/// interpreter delays no acknowledgement, ping or failover.
template <class T>
class Mailbox {
 public:
  template <class Use>
  auto open(Use use) {
    const std::scoped_lock lock{mutex_};
    return use(content_);
  }

 private:
  std::mutex mutex_;
  T content_;
};

struct PythonClient {
  Closable<Client> client;
  std::shared_ptr<Mailbox<std::string>> trouble;
  tw::detail::HomeProcess home;
};

/// The declared codec for every port, or else one for each schema that they have.
class Codecs {
 public:
  explicit Codecs(SharedCodec declared) : declared_(std::move(declared)) {}

  /// A copy, for a call that may outlast its caller.
  [[nodiscard]] std::shared_ptr<const Schema> expected() const {
    return declared_ ? std::make_shared<Schema>(declared_->schema()) : nullptr;
  }

  SharedCodec of(const Schema& schema) {
    if (declared_) return declared_;
    SharedCodec& codec = made_[&schema];
    if (!codec) codec = std::make_shared<Codec>(schema);
    return codec;
  }

 private:
  SharedCodec declared_;
  std::map<const Schema*, SharedCodec> made_;
};

}  // namespace tw::python
