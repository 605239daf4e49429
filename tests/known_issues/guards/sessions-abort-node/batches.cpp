// Runs of a gateway for 3,000 meters. Each run has a session name of its own, as with `publish --session`,
// and declares progress once on each port. To save time, 100 are under way at once.
// Arguments: ADDRESS RUNS keep|close
#include <iostream>
#include <string>
#include <tagwarden/client.hpp>

int main(int, char** words) {
  tw::Client client({words[1]}, {.patience = std::chrono::seconds{20}, .identity = "keys/client-meters.pem"});
  for (int run = 0; run < std::stoi(words[2]);) {
    std::vector<std::unique_ptr<tw::Publisher>> open;
    while (open.size() < 100)
      open.push_back(client.publisher({.session = "run-" + std::to_string(++run), .replays = true}));
    for (const auto& publisher : open) {
      const auto meters = publisher->ports<std::int64_t>("meter");
      publisher->together([&] {
        for (const auto& meter : meters) publisher->advance(meter, tw::Tag{std::chrono::seconds{500}});
      });
    }
    for (const auto& publisher : open) {
      publisher->flush();
      if (std::string{words[3]} == "close") publisher->close_session();
    }
    std::cout << run << '\n' << std::flush;
  }
}
