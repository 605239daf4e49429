// Prints the figures of a scoreboard as JSON.

#include <iostream>

#include "board/score.hpp"

int main(int count, char** arguments) try {
  if (count != 2) throw std::runtime_error("give it one scoreboard");
  std::cout << bench::score(bench::Board{arguments[1]}) << '\n';
} catch (const std::exception& error) {
  std::cerr << "bench-score: " << error.what() << '\n';
  return 1;
}
