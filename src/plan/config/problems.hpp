#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "model/federation.hpp"

namespace tw::config {

/// An Error whose cause stands somewhere other than the key being read, such as in a data table.
struct LocatedError : Error {
  LocatedError(Location where, const std::string& text) : Error("{}", text), location(where) {}
  Location location;
};

/// Thrown to give up on something whose cause is already listed, so that one mistake makes one message.
struct AlreadyReported : std::exception {};

/// Collects what is wrong, so that reading can go on and one run lists everything.
class Problems {
 public:
  /// Returns the file's number for a Location.
  std::uint32_t add_file(std::string path);
  [[nodiscard]] const std::vector<std::string>& files() const { return files_; }

  void error(Location location, std::string text);
  [[nodiscard]] bool any() const { return !errors_.empty(); }
  /// Once it is full, later problems are dropped and nothing more is attempted.
  [[nodiscard]] bool full() const;

  /// Runs `work`, and returns whether it finished. An Error from it is listed, with `context` before its
  /// text.
  template <class Work>
  bool attempt(Location location, std::string_view context, Work&& work) {
    if (full()) return false;
    try {
      std::forward<Work>(work)();
      return true;
    } catch (const AlreadyReported&) {
      return false;
    } catch (const LocatedError& failure) {
      error(failure.location, with_context(context, failure.what()));
    } catch (const Error& failure) {
      error(location, with_context(context, failure.what()));
    }
    return false;
  }

  /// By file and line.
  [[nodiscard]] std::vector<Problem> list() const;

  static std::string with_context(std::string_view context, std::string_view text);

 private:
  std::vector<std::string> files_;
  std::vector<std::pair<Location, std::string>> errors_;
};

}  // namespace tw::config
