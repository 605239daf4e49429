#pragma once

#include <mutex>

#include "base/enumerators.hpp"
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

/// Those of tw::Seat.
using SeatFields = std::tuple<std::string, std::string, Tag, Tag, std::vector<std::string>>;

using SubjectsAndSenses = std::vector<std::pair<std::string, std::string>>;

struct Expected {
  Schema schema;
  Facts facts;
};

/// For a port whose type the program has not declared. Returns whether it has gained fields that `codec`
/// lacked.
inline bool take_later_version(SharedCodec& codec, Enumerators& names) {
  const SharedCodec known = codec;
  const Schema* longer = unlocked([&] { return &names.version_after(known->schema()); });
  if (longer != &known->schema()) codec = std::make_shared<Codec>(*longer);
  return codec != known;
}

/// The declared codec for every port, or else one for each schema that they have.
class Codecs {
 public:
  Codecs(SharedCodec declared, const SubjectsAndSenses& facts) : declared_(std::move(declared)) {
    for (const auto& [subject, sense] : facts) facts_.push_back({.subject = subject, .sense = sense});
  }

  /// A copy, for a call that may outlast its caller.
  [[nodiscard]] std::optional<Expected> expected() const {
    return declared_ ? std::optional{Expected{declared_->schema(), facts_}} : std::nullopt;
  }

  [[nodiscard]] bool is_declared() const { return declared_ != nullptr; }

  SharedCodec of(const Schema& schema) {
    if (declared_) return declared_;
    SharedCodec& codec = made_[&schema];
    if (!codec) codec = std::make_shared<Codec>(schema);
    return codec;
  }

 private:
  SharedCodec declared_;
  Facts facts_;
  std::map<const Schema*, SharedCodec> made_;
};

}  // namespace tw::python
