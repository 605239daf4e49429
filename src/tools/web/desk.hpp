#pragma once

#include <boost/asio/post.hpp>
#include <thread>

#include "web/background.hpp"
#include "web/watch.hpp"

namespace tw::web {

/// Answers requests in turn, on a thread of its own. The first makes a `Clerk(io, site)`, which is let go
/// when no more come.
template <class Clerk>
class Desk {
 public:
  /// `site` outlives this.
  Desk(const Site& site, const char* name)
      : site_(site), thread_(run_in_background(io_, name, [this](const std::string& cause) {
          site_.warn("the page starts afresh: " + cause);
          clerk_.reset();
        })) {}
  ~Desk() { io_.stop(); }
  Desk(const Desk&) = delete;
  Desk& operator=(const Desk&) = delete;

  /// Any thread may call it.
  void answer(Request request, Respond respond) {
    if (waiting_ >= most_waiting) return respond({Status::unavailable, "The node has too many questions.\n"});
    ++waiting_;
    boost::asio::post(io_, [this, request = std::move(request), respond = std::move(respond)] {
      respond(answer_now(request));
      --waiting_;
    });
  }

 private:
  /// A browser wakes a hidden tab only once a minute.
  static constexpr Duration memory = std::chrono::seconds{90};
  static constexpr std::size_t most_waiting = 32;

  Response answer_now(const Request& request) {
    forget_.set(memory);
    try {
      if (!clerk_ || clerk_->is_outdated()) clerk_.emplace(io_, site_);
      return clerk_->answer(request);
    } catch (const Unavailable& error) {
      return {Status::unavailable, error.what()};
    } catch (const ClientError& error) {
      return {Status::bad_request, error.what()};
    } catch (const std::exception& error) {
      return {Status::failed, error.what()};
    }
  }

  const Site& site_;
  boost::asio::io_context io_{1};
  std::optional<Clerk> clerk_;
  client::Alarm forget_{io_, [this] { clerk_.reset(); }};
  std::atomic<std::size_t> waiting_ = 0;
  std::jthread thread_;
};

}  // namespace tw::web
