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
    PayloadPool pool;
    MessageQueue queue;
    std::map<Tag, Bytes> model;
    for (std::int64_t step = 1; step < 40'000; ++step) {
      const bool growing = step / 1000 % 2 == 0;
      if (random() % 10 < (growing ? 7U : 1U)) {
        const Bytes& payload = model[{Time{step}}] = Bytes(random() % 100, static_cast<std::uint8_t>(step));
        Shipment shipment{pool, {}, payload};
        queue.push({Time{step}}, shipment, shelf);
      } else if (!model.empty()) {
        ASSERT_EQ(copy_of(queue.front().payload), model.begin()->second);
        queue.pop();
        model.erase(model.begin());
      }
      ASSERT_EQ(queue.next_tag(), model.empty() ? Tag::never() : model.begin()->first);
      if (step % 100 == 0) {
        const std::vector<std::pair<Tag, Bytes>> expected(model.begin(), model.end());
        ASSERT_EQ(queue.copies(), expected);
      }
      most_shelved = std::max(most_shelved, shelf.portions());
    }
  }
  EXPECT_GT(most_shelved, 50U);
  EXPECT_EQ(shelf.portions(), 0U);
}

TEST(MessageQueue, SharesAPoolThatFillsUpAndIsUsedAgain) {
  storage::SimShelf shelf;
  std::mt19937 random{1};
  PayloadPool pool{3};
  {
    std::vector<MessageQueue> queues(40);
    std::vector<std::map<Tag, Bytes>> models(queues.size());
    for (std::int64_t step = 1; step < 20'000; ++step) {
      const Tag tag{Time{step}};
      const Bytes payload(random() % (step % 50 == 0 ? 40'000 : 3'000), static_cast<std::uint8_t>(step));
      Shipment shipment{pool, tag.time, payload};
      for (std::size_t reader = random() % 20; reader < queues.size(); reader += 1 + random() % 30) {
        queues[reader].push(tag, shipment, shelf);
        models[reader][tag] = payload;
      }
      for (std::size_t reader = random() % 8; reader < queues.size(); reader += 8) {
        ASSERT_EQ(queues[reader].empty(), models[reader].empty());
        if (models[reader].empty()) continue;
        const auto expected = models[reader].extract(models[reader].begin());
        const Message front = queues[reader].front();
        ASSERT_TRUE(front.tag == expected.key() && front.arrived == front.tag.time);
        ASSERT_TRUE(std::ranges::equal(front.payload, expected.mapped()));
        queues[reader].pop();
      }
    }
  }

  // Every page has come back, and there are no more than that.
  const Bytes quarter(PayloadPool::page_bytes / 4 - sizeof(PayloadPool::Item));
  int held = 0;
  for (; const PayloadPool::Item* item = pool.put({}, quarter); ++held) item->hold();
  EXPECT_GE(held, 9);
  EXPECT_LE(held, 12);
}

}  // namespace
}  // namespace tw::order
