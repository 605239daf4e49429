#include <gmock/gmock.h>

#include <deque>

#include "tagwarden/module.hpp"

namespace {

using namespace std::chrono_literals;

template <class... Types>
std::string refusal() {
  try {
    tw::catalog_of<Types...>();
  } catch (const tw::DeclarationError& error) {
    return error.what();
  }
  return "accepted";
}

struct Idle : tw::Federate {
  void declare(tw::Reactions<>&) const {}
};

template <int Count>
struct ManyInputs : Idle {
  static constexpr auto type_name = "Many";
  std::deque<tw::Input<int>> inputs;
  ManyInputs() {
    for (int i = 0; i < Count; ++i) inputs.emplace_back(this, "in" + std::to_string(i));
  }
};

TEST(Declaration, AllowsSixtyFourOfAKind) {
  EXPECT_EQ(refusal<ManyInputs<64>>(), "accepted");
  EXPECT_EQ(refusal<ManyInputs<65>>(),
            "in the type Many, 'in64' is one too many: a type has at most 64 inputs");
}

TEST(Declaration, RefusesBadAndRepeatedNames) {
  struct Twice : Idle {
    tw::Input<int> in{this, "x"};
    tw::Timer timer{this, "x", {}};
  };
  struct Dotted : Idle {
    tw::Output<int> out{this, "a.b"};
  };
  EXPECT_EQ(refusal<Twice>(), "in the type Twice, the name 'x' is used twice");
  EXPECT_THAT(refusal<Dotted>(), testing::HasSubstr("'a.b' is not a name"));
  EXPECT_EQ((refusal<ManyInputs<1>, ManyInputs<2>>()), "two types are named Many");
}

TEST(Declaration, RefusesANegativePeriod) {
  struct Backwards : Idle {
    tw::Timer timer{this, "t", {.period = -1ms}};
  };
  EXPECT_EQ(refusal<Backwards>(), "in the type Backwards, the timer 't' has a negative offset or period");
}

struct Asker : tw::Federate {
  tw::Input<int> in{this, "in"};
  tw::ReplyInput<int> answer{this, "answer"};
  tw::Output<int> out{this, "out"};
};

TEST(Declaration, KeepsThePhasesApart) {
  struct Both : Asker {
    void declare(tw::Reactions<>& react) const {
      react.on(in).writes(out).run([] {});
      react.on(answer).writes(out).run([] {});
    }
  };
  struct Early : Asker {
    void declare(tw::Reactions<>& react) const {
      react.on(in).reads(answer).run([] {});
    }
  };
  struct Unasked : tw::Federate {
    tw::Input<int> in{this, "in"};
    void declare(tw::Reactions<>& react) const {
      react.after_replies(in).run([] {});
    }
  };
  EXPECT_THAT(refusal<Both>(), testing::HasSubstr("'out' is written both before and after the replies"));
  EXPECT_THAT(refusal<Early>(), testing::HasSubstr("before the replies cannot read the input 'answer'"));
  EXPECT_THAT(refusal<Unasked>(), testing::HasSubstr("there is no reply input"));
}

TEST(Declaration, RefusesAnotherFederatesPort) {
  struct Thief : tw::Federate {
    Asker other;
    void declare(tw::Reactions<>& react) const {
      react.on(other.in).run([] {});
    }
  };
  EXPECT_THAT(refusal<Thief>(), testing::HasSubstr("a port of another federate"));
}

TEST(Declaration, ASinkHandlesEachInputAndHasNothingElse) {
  struct Deaf : tw::Sink {
    tw::Input<int> in{this, "in"};
    void declare(tw::Deliveries&) {}
  };
  struct Loud : Deaf {
    tw::Output<int> out{this, "out"};
  };
  EXPECT_EQ(refusal<Deaf>(), "in the type Deaf, the input 'in' has no callback");
  EXPECT_THAT(refusal<Loud>(), testing::HasSubstr("a sink has only inputs"));
}

}  // namespace
