#include "order/message_queue.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "storage/sim/sim_shelf.hpp"

namespace tw::order {
namespace {

TEST(MessageQueue, ActsLikeAnOrderedMapWhileItsMiddleIsShelved) {
  storage::SimShelf shelf;
  std::mt19937 random{1};
  std::size_t most_shelved = 0;
  {
    MessageQueue queue;
    std::map<Tag, Bytes> model;
    for (std::int64_t step = 1; step < 40'000; ++step) {
      const bool growing = step / 1000 % 2 == 0;
      const Tag somewhere{Time{step - static_cast<std::int64_t>(random() % 500)}};
      if (random() % 10 < (growing ? 7U : 1U)) {
        const Bytes& payload = model[{Time{step}}] = Bytes(random() % 100, static_cast<std::uint8_t>(step));
        queue.push({{Time{step}}, {}, payload}, shelf);
      } else if (growing && random() % 2 == 0 && !model.contains(somewhere)) {
        const Bytes& payload = model[somewhere] = Bytes(random() % 100, static_cast<std::uint8_t>(step));
        queue.insert({somewhere, {}, payload}, shelf);
      } else if (random() % 3 == 0) {
        ASSERT_EQ(queue.remove(somewhere), model.erase(somewhere) == 1);
      } else if (!model.empty()) {
        ASSERT_EQ(copy_of(queue.front().payload), model.begin()->second);
        queue.pop();
        model.erase(model.begin());
      }
      ASSERT_EQ(queue.next_tag(), model.empty() ? Tag::never() : model.begin()->first);
      if (step % 100 == 0) {
        const std::vector<std::pair<Tag, Bytes>> expected(model.begin(), model.lower_bound(somewhere));
        ASSERT_EQ(queue.before(somewhere), expected);
      }
      most_shelved = std::max(most_shelved, shelf.portions());
    }
  }
  EXPECT_GT(most_shelved, 50U);
  EXPECT_EQ(shelf.portions(), 0U);
}

}  // namespace
}  // namespace tw::order
