#pragma once

#include <map>
#include <vector>

#include "base/prefetch.hpp"
#include "base/tags.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::order {

struct Action {
  std::uint16_t action = 0;
  Time scheduled{};
  ByteView payload;
};

/// One federate's scheduled actions: by tag, then in the order in which they were scheduled.
class Actions {
  struct Kept {
    std::uint16_t action = 0;
    Time scheduled{};
    Bytes payload;
  };
  using ByTag = std::multimap<Tag, Kept>;

 public:
  /// The memory of a shard's spent actions, which the next ones use.
  using Spares = std::vector<ByTag::node_type>;

  explicit Actions(Spares& spares) : spares_(&spares) {}

  [[nodiscard]] std::size_t size() const { return by_tag_.size(); }
  [[nodiscard]] std::size_t payload_bytes() const { return payload_bytes_; }
  /// Tag::never() if there is none.
  [[nodiscard]] Tag next_tag() const { return next_tag_; }
  [[nodiscard]] auto begin() const { return by_tag_.begin(); }
  [[nodiscard]] auto end() const { return by_tag_.end(); }
  [[nodiscard]] auto lower_bound(Tag tag) const { return by_tag_.lower_bound(tag); }

  void prefetch() const {
    if (next_tag_ != Tag::never()) tw::prefetch<2>(&*by_tag_.begin());
  }

  void add(Tag tag, const Action& action) {
    payload_bytes_ += action.payload.size();
    next_tag_ = earlier(next_tag_, tag);
    if (spares_->empty()) {
      by_tag_.emplace(tag, Kept{action.action, action.scheduled, copy_of(action.payload)});
      return;
    }
    ByTag::node_type& node = spares_->back();
    node.key() = tag;
    node.mapped().action = action.action;
    node.mapped().scheduled = action.scheduled;
    append(node.mapped().payload, action.payload);
    by_tag_.insert(std::move(node));
    spares_->pop_back();
  }

  /// Those that seem to have been scheduled after `now` were so by a clock that was ahead.
  void backdate_to(Time now) {
    for (auto& [tag, action] : by_tag_) action.scheduled = std::min(action.scheduled, now);
  }

  void drop_through(Tag tag) {
    while (!by_tag_.empty() && by_tag_.begin()->first <= tag) {
      Bytes& payload = spares_->emplace_back(by_tag_.extract(by_tag_.begin())).mapped().payload;
      payload_bytes_ -= payload.size();
      payload.clear();
      if (payload.capacity() > kept_capacity) payload = Bytes{};
    }
    next_tag_ = by_tag_.empty() ? Tag::never() : by_tag_.begin()->first;
  }

 private:
  /// Or every spare would in time be as large as the largest action.
  static constexpr std::size_t kept_capacity = 1024;

  Tag next_tag_ = Tag::never();
  std::size_t payload_bytes_ = 0;
  Spares* spares_;
  ByTag by_tag_;
};

}  // namespace tw::order
