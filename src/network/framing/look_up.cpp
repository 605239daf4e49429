#include "framing/look_up.hpp"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <map>
#include <mutex>

#include "base/detached.hpp"

namespace tw::framing {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

class Names final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;  // NOLINT(*-non-const-global-variables): Asio's key for a service.

  explicit Names(asio::io_context& io) : service(io) {}

  void find(const std::string& host, OnLookedUp done) {
    Name& name = names_[host];
    if (name.addresses.empty()) {
      // A context with no other work would stop before the answer came.
      name.waiting.emplace_back([done = std::move(done), work = asio::make_work_guard(get_io_context())](
                                    error_code error, const HostAddresses& found) { done(error, found); });
    } else {
      asio::post(get_io_context(), [done = std::move(done), known = name.addresses] { done({}, known); });
    }
    if (!std::exchange(name.asked, true)) ask(host);
  }

 private:
  struct Name {
    HostAddresses addresses;
    std::vector<OnLookedUp> waiting;
    bool asked = false;
  };

  /// A look-up cannot be cancelled, so its thread may outlive the context.
  struct Lifeline {
    std::mutex mutex;
    bool cut = false;
  };

  void ask(const std::string& host) try {
    run_detached([this, host, lifeline = lifeline_] {
      asio::io_context own;
      error_code error;
      HostAddresses found;
      for (const auto& entry : asio::ip::tcp::resolver{own}.resolve(host, "0", error))
        found.push_back(entry.endpoint().address());
      const std::scoped_lock lock{lifeline->mutex};
      if (!lifeline->cut) answer(host, error, std::move(found));
    });
  } catch (const std::system_error&) {
    answer(host, asio::error::try_again, {});
  }

  void answer(const std::string& host, error_code error, HostAddresses found) {
    asio::post(get_io_context(), [this, host, error, found = std::move(found)] {
      Name& name = names_[host];
      name.asked = false;
      if (!error || error == asio::error::host_not_found) name.addresses = found;
      for (const OnLookedUp& done : std::exchange(name.waiting, {})) done(error, found);
    });
  }

  void shutdown() override {
    names_.clear();
    const std::scoped_lock lock{lifeline_->mutex};
    lifeline_->cut = true;
  }

  std::map<std::string, Name> names_;
  std::shared_ptr<Lifeline> lifeline_ = std::make_shared<Lifeline>();
};

}  // namespace

void look_up(asio::io_context& io, const std::string& host, OnLookedUp done) {
  error_code is_a_name;
  const asio::ip::address address = asio::ip::make_address(host, is_a_name);
  if (is_a_name) return asio::use_service<Names>(io).find(host, std::move(done));
  asio::post(io, [address, done = std::move(done)] { done({}, {address}); });
}

}  // namespace tw::framing
