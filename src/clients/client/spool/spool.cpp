#include <thread>

#include "client/give_up.hpp"
#include "client/hub.hpp"
#include "client/spool/sender.hpp"
#include "tagwarden/client_process.hpp"

namespace tw {

class RawSpool::Running {
 public:
  Running(SpoolOptions options, Connect connect, std::optional<Type> type)
      : sender(options, type,
               [&](const client::SpoolAddress& from, const client::spooled::Notes& notes) {
                 return client::has_moved(current_hub(connect().hub_), from, options, notes);
               }),
        thread_([this, options = std::move(options), connect = std::move(connect),
                 type = std::move(type)](const std::stop_token& stop) {
          client::thread_gives_up = stop;
          client::thread_gives_up_if_turned_away = true;
          while (!stop.stop_requested()) {
            try {
              const bool goes_by_hub = std::exchange(needs_learnt_nodes_, false);
              hub_ = current_hub(goes_by_hub ? hub_->connect_again() : connect_afresh(connect));
              sender.attach(client::find_destination(hub_, options, type, sender.former_addresses(),
                                                     sender.known_schema()));
              needs_learnt_nodes_ = goes_by_hub;
              serve(stop);
            } catch (const std::exception& error) {
              if (!stop.stop_requested()) sender.fail(trouble_in(error), stop);
            }
          }
        }) {}

  detail::HomeProcess home;
  client::SpoolSender sender;

 private:
  /// A change is none, since the spool connects again by itself.
  static std::string trouble_in(const std::exception& error) {
    const std::string text = error.what();
    return text.find(client::outdated_client) == std::string::npos ? text : "";
  }

  std::shared_ptr<client::Hub> connect_afresh(const Connect& connect) {
    try {
      return connect().hub_;
    } catch (const Unavailable&) {
      needs_learnt_nodes_ = hub_ != nullptr;
      throw;
    }
  }

  void serve(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (!sender.work()) sender.rest(stop);
    }
  }

  std::shared_ptr<client::Hub> hub_;  // Of the last connection.
  bool needs_learnt_nodes_ = false;   // Those that the program names may be down for good.
  std::jthread thread_;
};

RawSpool::RawSpool(SpoolOptions options, Connect connect, std::optional<Type> type)
    : running_(new Running(std::move(options), std::move(connect), std::move(type)),
               [](const Running* running) {
                 if (running->home.is_this_one()) delete running;
               }) {}

RawSpool::Running& RawSpool::running() const {
  running_->home.require("spool");
  return *running_;
}

std::uint64_t RawSpool::send(std::span<const Bytes> payloads, const Facts& encoded_by) {
  return running().sender.add(payloads, encoded_by);
}

void RawSpool::sign_on() { running().sender.want(Sign::on); }

void RawSpool::sign_off(Sign why) {
  if (why != Sign::parked && why != Sign::left)
    throw ClientError("a client signs off as parked, or as having left");
  running().sender.want(why);
}

void RawSpool::flush(Duration timeout) { running().sender.flush(timeout); }
Bytes RawSpool::discard(std::uint64_t number) { return running().sender.discard(number); }
std::uint64_t RawSpool::taken() const { return running().sender.taken(); }
std::uint64_t RawSpool::unsaved() const { return running().sender.unsaved(); }
Schema RawSpool::schema(Duration timeout) const { return running().sender.schema(timeout); }
Facts RawSpool::facts() const { return running().sender.facts(); }

}  // namespace tw
