#pragma once

#include <map>
#include <string>
#include <vector>

#include "tagwarden/bytes.hpp"

namespace tw::module {

/// The bytes of a shared object. Calls throw Error if they are not one.
class ElfImage {
 public:
  explicit ElfImage(Bytes bytes) : bytes_(std::move(bytes)) {}

  /// The names of the libraries that it asks for.
  [[nodiscard]] std::vector<std::string> needed() const;
  /// The symbols that it takes from them.
  [[nodiscard]] std::vector<std::string> imported() const;
  /// Keeps the loader from mixing it up with another version of itself. It then asks for libraries by their
  /// new `names`, goes itself by its `own` if it is one, and has its own copy of each inline variable. A new
  /// name has three letters.
  void set_apart(const std::map<std::string, std::string>& names, const std::string& own);
  [[nodiscard]] const Bytes& bytes() const { return bytes_; }

 private:
  Bytes bytes_;
};

}  // namespace tw::module
