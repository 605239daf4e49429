#include <iostream>
#include <tagwarden/client_watchdog.hpp>

using namespace std::chrono_literals;

int main(int argc, char** /*argv*/) {
  const tw::Duration patience = argc > 1 ? 5s : 0s;
  int unbraked = 0;
  for (int trial = 0; trial < 200; ++trial) {
    std::atomic<bool> braked = false;
    {
      tw::Watchdog watchdog({.period = 1s, .deadline = 1s}, [&] { braked = true; });
      std::this_thread::sleep_for(2ms);
      watchdog.stop_all(patience);
    }
    unbraked += braked ? 0 : 1;
  }
  std::cout << unbraked << '\n';
}
