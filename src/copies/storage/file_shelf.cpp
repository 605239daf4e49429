#include "storage/file_shelf.hpp"

#include <fcntl.h>
#include <xxhash.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>
#include <system_error>
#include <unordered_map>

#include "base/error.hpp"
#include "base/inheriting_mutex.hpp"
#include "storage/descriptor.hpp"

namespace tw::storage {
namespace {

constexpr std::uint64_t page_bytes = 4096;
constexpr std::size_t most_queued_bytes = std::size_t{16} << 20U;

Descriptor open_nameless(const std::filesystem::path& directory) {
  std::string name = directory / "backlog-XXXXXX";
  Descriptor file{::mkostemp(name.data(), O_CLOEXEC)};
  if (!file)
    throw Error("cannot make a file in {}: {}", directory.string(), std::generic_category().message(errno));
  ::unlink(name.c_str());
  return file;
}

/// A ticket is an offset in the file. Portions start on a page, so that dropping one frees its pages.
class FileShelf final : public Shelf {
 public:
  explicit FileShelf(const std::filesystem::path& directory) : file_(open_nameless(directory)) {}
  ~FileShelf() override {
    writer_.stop();
    writer_.join();
  }

  [[nodiscard]] std::size_t portion_bytes() const override { return 8 * page_bytes; }

  Ticket put(Bytes bytes) override {
    const auto shared = std::make_shared<const Bytes>(std::move(bytes));
    const std::lock_guard lock{mutex_};
    if (portions_.empty()) end_ = 0;
    const Ticket ticket = std::exchange(end_, end_ + whole_pages(shared->size()));
    portions_[ticket] = {shared, shared->size()};
    queued_bytes_ += shared->size();
    boost::asio::post(writer_, [this, ticket, shared] {
      write(ticket, shared);
      queued_bytes_ -= shared->size();
    });
    return ticket;
  }

  void prefetch(Ticket ticket) override {
    boost::asio::post(writer_, [this, ticket, size = find(ticket).size] {
      ::posix_fadvise(file_.get(), static_cast<off_t>(ticket), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
    });
  }

  Bytes read(Ticket ticket) override {
    const Portion portion = find(ticket);
    if (portion.unwritten) return *portion.unwritten;
    Bytes bytes(portion.size);
    const ssize_t count = ::pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(ticket));
    if (count != static_cast<ssize_t>(bytes.size()) ||
        XXH3_64bits(bytes.data(), bytes.size()) != portion.checksum) {
      throw Error(
          "the disk did not give back a backlog as it was written; a restart recovers it from the log");
    }
    return bytes;
  }

  std::size_t drop(Ticket ticket) override {
    const std::lock_guard lock{mutex_};
    const std::size_t bytes = portions_.extract(ticket).mapped().size;
    boost::asio::post(writer_, [this, ticket, size = static_cast<off_t>(whole_pages(bytes))] {
      ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(ticket), size);
    });
    return bytes;
  }

  // A write that has failed does not count, or a node with a full disk could never replay.
  [[nodiscard]] bool is_behind() const override { return queued_bytes_ > most_queued_bytes; }

 private:
  struct Portion {
    SharedBytes unwritten;
    std::size_t size = 0;
    std::uint64_t checksum = 0;
  };

  static std::uint64_t whole_pages(std::uint64_t bytes) { return (bytes / page_bytes + 1) * page_bytes; }

  Portion find(Ticket ticket) {
    const std::lock_guard lock{mutex_};
    return portions_.at(ticket);
  }

  void write(Ticket ticket, const SharedBytes& bytes) {
    const ssize_t count = ::pwrite(file_.get(), bytes->data(), bytes->size(), static_cast<off_t>(ticket));
    if (count != static_cast<ssize_t>(bytes->size())) return;
    const std::uint64_t checksum = XXH3_64bits(bytes->data(), bytes->size());
    const std::lock_guard lock{mutex_};
    const auto found = portions_.find(ticket);
    if (found != portions_.end() && found->second.unwritten == bytes)
      found->second = {nullptr, bytes->size(), checksum};
  }

  Descriptor file_;
  InheritingMutex mutex_;  // Never held during I/O.
  std::unordered_map<Ticket, Portion> portions_;
  std::uint64_t end_ = 0;
  std::atomic<std::size_t> queued_bytes_ = 0;
  boost::asio::thread_pool writer_{1};
};

}  // namespace

std::unique_ptr<Shelf> open_shelf(const std::filesystem::path& directory) {
  return std::make_unique<FileShelf>(directory);
}

}  // namespace tw::storage
