#include "web/dashboard.hpp"

#include <boost/asio/post.hpp>

#include "web/background.hpp"

namespace tw::web {
namespace {

/// A browser wakes a hidden tab only once a minute.
constexpr Duration memory = std::chrono::seconds{90};
constexpr std::size_t most_waiting = 32;

}  // namespace

Dashboard::Dashboard(Site site)
    : site_(std::move(site)),
      forget_(io_, [this] { watch_.reset(); }),
      thread_(run_in_background(io_, "page", [this](const std::string& cause) {
        site_.warn("the page starts afresh: " + cause);
        watch_.reset();
      })) {}

void Dashboard::answer(Request request, Respond respond) {
  if (waiting_ >= most_waiting) return respond({Status::unavailable, "The node has too many questions.\n"});
  ++waiting_;
  boost::asio::post(io_, [this, request = std::move(request), respond = std::move(respond)] {
    respond(answer_now(request));
    --waiting_;
  });
}

Response Dashboard::answer_now(const Request& request) {
  forget_.set(memory);
  try {
    if (!watch_) watch_.emplace(io_, site_);
    return watch_->answer(request);
  } catch (const Unavailable& error) {
    return {Status::unavailable, error.what()};
  } catch (const ClientError& error) {
    return {Status::bad_request, error.what()};
  } catch (const std::exception& error) {
    return {Status::failed, error.what()};
  }
}

}  // namespace tw::web
