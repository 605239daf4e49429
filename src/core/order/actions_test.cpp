#include "order/actions.hpp"

#include <gmock/gmock.h>

namespace tw::order {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::vector<Bytes> payloads_of(const Actions& actions) {
  std::vector<Bytes> payloads;
  for (const auto& [tag, action] : actions) payloads.push_back(action.payload);
  return payloads;
}

TEST(Actions, KeepTheirOrderAndContentInAnotherFederatesMemory) {
  Actions::Spares spares;
  Actions first{spares};
  for (const Time time : {2ms, 1ms, 2ms, 3ms}) first.add(Tag{time}, {7, {}, Bytes{9, 9, 9}});
  first.drop_through(Tag{2ms});
  EXPECT_EQ(first.next_tag(), Tag{3ms});
  EXPECT_EQ(first.payload_bytes(), 3U);
  EXPECT_EQ(spares.size(), 3U);

  Actions second{spares};
  second.add(Tag{5ms}, {0, {}, Bytes{1}});
  second.add(Tag{4ms}, {1, 1ms, {}});
  second.add(Tag{5ms}, {0, {}, Bytes{2}});
  second.add(Tag{5ms}, {0, {}, Bytes{3}});
  EXPECT_THAT(payloads_of(second), ElementsAre(Bytes{}, Bytes{1}, Bytes{2}, Bytes{3}));
  EXPECT_EQ(second.next_tag(), Tag{4ms});
  EXPECT_EQ(second.begin()->second.action, 1);
  EXPECT_EQ(second.begin()->second.scheduled, 1ms);
  second.drop_through(Tag{5ms});
  EXPECT_EQ(second.next_tag(), Tag::never());
  EXPECT_EQ(second.payload_bytes(), 0U);
}

}  // namespace
}  // namespace tw::order
