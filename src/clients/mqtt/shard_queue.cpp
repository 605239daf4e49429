#include "base/text.hpp"
#include "mqtt/queue_reader.hpp"
#include "os/rest.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

/// No resend comes behind more new messages than there are packet identifiers.
constexpr std::size_t most_before_a_resend = 65'535;
/// A copy of what a former queue has brought is not marked as a resend, but comes before its topic's new
/// messages. This is for brokers that keep no order between topics.
constexpr Duration copies_after_news = 5s;
constexpr Duration between_subscriptions = 2s;

class ShardQueue final : public QueueReader {
 public:
  ShardQueue(Inbound& inbound, ShardId shard)
      : QueueReader(inbound, inbound.queues.of(shard).name, shard),
        own_shard_(shard),
        feed_(inbound.feeds.at(shard)),
        queues_(inbound.queues),
        filters_(queues_.of(shard).filters) {
    feed_.open();
    listed_ = feed_.earlier_queues();
    if (listed_.empty()) listed_ = {queues_.shared_queue(feed_.was_used_earlier())};
    queues_.learn(listed_);
    listed_ = queues_.list(listed_);
  }

  void run(const std::stop_token& stop, const std::function<void()>& ready) override {
    if (std::exchange(has_run_, true)) feed_.check_in();
    queues_.check_broker(stop);
    if (!has_begun_) {
      queues_.share_list(stop);
      const bool is_first = saved_.empty();
      save_list();  // Or a later bridge might not know of the subscriptions.
      if (is_first) queues_.note_list_saved();
      while (!queues_.may_be_read(name())) {
        if (!os::rest(20ms, stop)) return;
      }
      queues_.share_list(stop);  // An heir is not listed at first.
    }
    try {
      run_once(stop, ready);
    } catch (const BrokerLost&) {
      feed_.check_in();  // A later bridge may have taken the queue.
      throw;
    }
  }

 private:
  void run_once(const std::stop_token& stop, const std::function<void()>& ready) {
    // A broker that is out of reach is called only once for each try.
    if (!has_successor() && std::exchange(was_in_reach_, false)) inbound().spare.set_up(stop);
    queues_.subscribe_own(own_shard_, [&] { connect(stop); });
    if (has_lost_session_) queues_.share_list(stop);
    has_lost_session_ = false;
    const std::jthread keeper{[&](const std::stop_token& lost) { inbound().spare.keep_up(lost); }};
    shared().has_served = true;
    ready_ = ready;
    // The first round may have to wait for room. Nothing is under way yet that would keep this out.
    if (!std::exchange(has_begun_, true)) save_list();
    if (refused_.empty()) ready();
    feed_.expect_resends();
    copies_until_.reset();
    messages_ = 0;
    read(stop);
    save_list_once_drained();
  }

  BrokerQueue& own() { return *std::ranges::find(listed_, name(), &BrokerQueue::name); }

  void save_list() {
    lists_formers_ = !queues_.all_drained();
    listed_ = queues_.list(listed_);
    if (listed_ != saved_) feed_.save_queues(saved_ = listed_);
  }

  void save_list_once_drained() {
    if (lists_formers_ && queues_.all_drained()) save_list();
  }

  bool subscribe(BrokerLink& link, const std::stop_token& /*stop*/) override {
    was_in_reach_ = true;
    const bool same_session = mark_session(link);
    refused_.clear();
    is_asking_ = false;
    const auto refusals = link.subscribe_all(filters_);
    for (const auto& [filter, cause] : refusals) refused_.push_back(filter);
    if (refused_.size() == filters_.size() && !shared().has_served)
      throw BrokerRefusal("{}", refusals.begin()->second);
    if (refused_.empty()) {
      end_earlier_subscriptions(link);
    } else {
      ask_at_ = boot_time() + between_subscriptions;
      shared().say(fmt::format("{} lacks {} of its {} subscriptions, and goes on asking the broker: {}",
                               name(), refused_.size(), filters_.size(), refusals.begin()->second));
    }
    own().exists = own().is_marked = true;
    return same_session;
  }

  /// The broker might send a copy for each of an earlier file's.
  void end_earlier_subscriptions(BrokerLink& link) {
    for (const std::string& filter : own().filters) {
      if (!std::ranges::binary_search(filters_, filter)) link.unsubscribe(filter);
    }
    own().filters = filters_;
  }

  /// The broker's own word is not enough, since a try whose answer was lost leaves a new session behind. That
  /// lacks the marker.
  bool mark_session(BrokerLink& link) {
    const bool forgotten = own().exists && !link.resumed_session();
    if (forgotten) note_lost_session();
    if (const auto limit = link.session_limit()) {
      shared().say(
          fmt::format("the broker keeps messages for only {} while the bridge is away; raise its limit "
                      "on session expiry",
                      to_text(Duration{*limit})));
    }
    const std::string marker = own_topic("session");
    if (link.resumed_session() && own().is_marked && link.unsubscribe(marker) == Reason::no_subscription)
      marker_was_missing_ = true;
    // A broker that grants no marker never had one.
    const bool is_marked = link.subscribe(marker) < Reason::failed;
    const bool replaced = std::exchange(marker_was_missing_, false) && is_marked && !forgotten;
    if (!replaced) return link.resumed_session();
    note_lost_session();
    // A new session has nothing to resend. The marker was then lost to a cut as it was renewed.
    return link.has_had_resend();
  }

  void note_lost_session() {
    note_gap(shared(), name());
    queues_.doubt_list();
    has_lost_session_ = true;
  }

  bool after_round(Inbox& inbox, const Turn& turn) override {
    if (!copies_until_ && feed_.has_had_news()) copies_until_ = boot_time() + copies_after_news;
    if (copies_until_ && boot_time() > copies_until_ && turn.is_idle) feed_.copies_are_over();
    const bool expected_resends = messages_ <= most_before_a_resend;
    if (copies_until_) messages_ += std::ranges::count(turn.round, false, &Message::is_stray);
    if (expected_resends && messages_ > most_before_a_resend) feed_.resends_are_over();
    save_list_once_drained();
    if (!refused_.empty()) ask_again(inbox);
    return true;
  }

  void ask_again(Inbox& inbox) {
    if (!is_asking_) {
      is_asking_ = boot_time() > ask_at_;
      if (is_asking_) inbox.subscribe(refused_.front());
    } else if (const std::optional<Reason> answer = inbox.take_answer()) {
      is_asking_ = false;
      if (refusal_of(refused_.front(), *answer)) {
        refused_.push_back(refused_.front());
        ask_at_ = boot_time() + between_subscriptions;
      }
      refused_.pop_front();
      if (!refused_.empty()) return;
      shared().say(fmt::format("{} has all its subscriptions", name()));
      ready_();
    }
  }

  const ShardId own_shard_;
  ShardFeed& feed_;
  Queues& queues_;
  const std::vector<std::string>& filters_;
  std::function<void()> ready_;
  std::vector<BrokerQueue> listed_;
  std::vector<BrokerQueue> saved_;  // By this bridge.
  bool lists_formers_ = false;
  bool has_run_ = false;
  bool has_begun_ = false;
  bool has_lost_session_ = false;  // And has not shared the list since.
  bool was_in_reach_ = true;
  bool marker_was_missing_ = false;
  // Of this connection:
  std::deque<std::string> refused_;
  bool is_asking_ = false;  // For the first of those.
  Duration ask_at_{};
  std::optional<Duration> copies_until_;
  std::size_t messages_ = 0;  // Since the first news.
};

}  // namespace

std::unique_ptr<Leg> make_shard_queue(Inbound& inbound, ShardId shard) {
  return std::make_unique<ShardQueue>(inbound, shard);
}

}  // namespace tw::mqtt
