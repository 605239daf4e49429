#include "shard/recover/code_roll.hpp"

#include <gtest/gtest.h>

#include "order/code.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::shard {
namespace {

constexpr CodeId new_code = 7;

struct NewCodeOnly : CodeStore {
  [[nodiscard]] CodeId own(std::string_view /*type*/) const override { return new_code; }
  [[nodiscard]] std::vector<CodeId> stood_in_for() const override { return {}; }
  const abi::Catalog* find(CodeId /*code*/) override { return nullptr; }
};

struct Outbox : Network {
  void send(WorkerAddress /*to*/, ByteView head, const SharedBytes& /*body*/) override {
    last.assign(head.begin(), head.end());
  }
  void send(ClientId /*to*/, ByteView /*frame*/) override {}
  [[nodiscard]] std::size_t unsent(ClientId /*to*/) const override { return 0; }

  Bytes last;
};

TEST(CodeRoll, TellsItsPeersAtOnceThatItNoLongerOffersCodeThatHasCrashed) {
  ShardSpec spec;
  spec.copies = {{.node = 0}, {.node = 1}};
  spec.types.emplace_back().kind = abi::Kind::federate;
  spec.federates.emplace_back().type = 0;
  const auto offer_of = [&](std::vector<CodeId> codes) {
    return to_other_copy(Envelope::Kind::code, spec.id,
                         CodeReport{.offered = std::move(codes), .asks = true});
  };
  NewCodeOnly codes;
  Outbox outbox;
  CodeRoll roll{spec, spec.copies[0], &codes, outbox};
  roll.poll(std::nullopt, {});
  EXPECT_EQ(outbox.last, offer_of({new_code}));
  order::condemn(new_code, "it crashed");
  roll.poll(std::nullopt, {});
  EXPECT_EQ(outbox.last, offer_of({}));
}

}  // namespace
}  // namespace tw::shard
