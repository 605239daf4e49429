#include "history/excerpt.hpp"

namespace tw::history {
namespace {

class Clipper {
 public:
  explicit Clipper(Writer& kept) : kept_(kept) {}

  void operator()(const ClockReading& reading) { clock_ = reading.now; }

  template <class Note>
  requires is_noteworthy<Note> || std::same_as<Note, Bearing> || std::same_as<Note, Passage>
  void operator()(const Note& note) {
    if (clock_) kept_.clock(*clock_);
    clock_.reset();
    kept_.note(note);
  }

 private:
  Writer& kept_;
  std::optional<Time> clock_;  // Not written yet.
};

}  // namespace

Bytes excerpt_of(ByteView batch) {
  const BatchHeader header = take_header(batch);
  Writer kept;
  scan_records(batch, Clipper{kept});
  return kept.seal(header);
}

}  // namespace tw::history
