#pragma once
#include <fmt/core.h>
#include <unistd.h>
#include <chrono>
#include <mutex>
#include <string>
#include <thread>
namespace tw::client {
inline void trace(const std::string& who, const std::string& what) {
  static const bool on = getenv("TW_TRACE") != nullptr;
  if (!on) return;
  static std::mutex& m = *new std::mutex;
  static std::string& all = *new std::string;
  static const bool started = (std::thread{[] {
                                 for (;; usleep(200000)) {
                                   std::string out;
                                   {
                                     std::scoped_lock l(m);
                                     out.swap(all);
                                   }
                                   (void)!write(2, out.data(), out.size());
                                 }
                               }}.detach(),
                               true);
  (void)started;
  const std::string line = fmt::format(
      "T {:.3f} {} {}\n",
      std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count(), who, what);
  std::scoped_lock l(m);
  all += line;
}
}  // namespace tw::client
