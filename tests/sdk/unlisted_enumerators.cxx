// Each enumerator that starts with "missed" must keep this from compiling.

#include <tagwarden/facts.hpp>

enum class Above { seen, missed_above = 123'456 };
enum class Below { seen, missed_below = -1000 };
enum class Between { seen, missed_between = 10'000, flag = 1 << 20 };
enum class Alone { missed_alone = 123'456 };
enum class Sound : std::uint64_t { seen = 9999, flag = std::uint64_t{1} << 63, all = ~std::uint64_t{} };

struct Message {
  Above above;
  Below below;
  Between between;
  Alone alone;
  Sound sound;
  std::byte nameless;
};

void describe(tw::Facts& facts) { tw::detail::add_facts<Message>(facts, "in"); }
