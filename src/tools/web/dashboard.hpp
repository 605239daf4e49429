#pragma once

#include "health/fleet.hpp"
#include "web/desk.hpp"

namespace tw::web {

/// Answers the page's questions, away from the server's thread so that a slow one never delays a scrape.
/// While nobody looks it holds no plan and asks no node.
class Dashboard {
 public:
  explicit Dashboard(Site site) : site_(std::move(site)) {}

  /// Any thread may call it.
  void answer(Request request, Respond respond);

 private:
  /// Runs `why` or `fleet`, which wait for seconds if they have to ask a frozen node.
  class Inquirer {
   public:
    Inquirer(boost::asio::io_context& io, const Site& site);
    Response answer(const Request& request);
    [[nodiscard]] static bool is_outdated() { return false; }

   private:
    /// All viewers share it, so that their number costs the shards nothing.
    const health::FleetReport& fleet();

    client::Operator federation_;
    health::FleetReport fleet_;
    client::Instant fleet_stale_at_{};
  };

  Site site_;
  Desk<Watch> watch_{site_, "page"};
  Desk<Inquirer> inquirer_{site_, "why"};
  Desk<Inquirer> fleet_{site_, "fleet"};
};

}  // namespace tw::web
