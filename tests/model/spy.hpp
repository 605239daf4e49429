#pragma once

#include "model/trace.hpp"

namespace tw::sequential {

/// Where spied-on federates report what they are given.
struct Spy {
  Trace* trace = nullptr;
  bool listening = true;  // Off while a log is replayed.
};

/// The same types, reporting to `spy`. The federation and the spy must outlive them.
abi::Catalog spied_on(const abi::Catalog& catalog, const Federation& federation, const Spy& spy);

}  // namespace tw::sequential
