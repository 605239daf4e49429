// A driver whose readings tell which build of it runs.

#include <tagwarden/module.hpp>

struct Scale : tw::Driver<std::int64_t> {
  void run(tw::Feed<std::int64_t>& feed) {
    while (feed.sleep(std::chrono::milliseconds{5})) feed.publish(FACTOR);
  }
};

TAGWARDEN_MODULE(Scale)
