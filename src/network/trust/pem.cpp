#include "trust/pem.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "storage/disk.hpp"
#include "storage/followed_folders.hpp"

namespace tw::trust {
namespace {

namespace fs = std::filesystem;
using Buffer = Owned<BIO, BIO_free>;

constexpr std::uintmax_t max_file_bytes = std::uintmax_t{16} << 20U;

/// Without it, OpenSSL would ask at the terminal.
int no_password(char* /*out*/, int /*size*/, int /*writing*/, void* /*data*/) { return -1; }

template <class Object>
std::vector<Object> read_all(const std::string& pem, auto read) {
  const Buffer in{must(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())))};
  std::vector<Object> objects;
  while (Object object{read(in.get(), nullptr, no_password, nullptr)}) objects.push_back(std::move(object));
  ERR_clear_error();
  return objects;
}

std::string text_from(auto write) {
  const Buffer out{must(BIO_new(BIO_s_mem()))};
  must(write(out.get()));
  char* text = nullptr;
  const long size = BIO_get_mem_data(out.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

}  // namespace

std::vector<Certificate> certificates_in(const std::string& pem) {
  return read_all<Certificate>(pem, PEM_read_bio_X509);
}

std::vector<Withdrawals> withdrawals_in(const std::string& pem) {
  return read_all<Withdrawals>(pem, PEM_read_bio_X509_CRL);
}

bool is_cut_short(const std::string& pem) {
  if (pem.ends_with('-') && !pem.ends_with("-----")) return true;
  const std::size_t last_opening = pem.rfind("\n-----");
  if (last_opening == std::string::npos) return true;
  const std::string_view last = std::string_view{pem}.substr(last_opening + 1);
  return !last.starts_with("-----END ") || last.rfind("-----") == 0;
}

Certificate first_certificate(const std::string& pem, const fs::path& file) {
  std::vector<Certificate> found = certificates_in(pem);
  if (found.empty()) throw Error("{} holds no certificate", file.string());
  return std::move(found.front());
}

Key first_key(const std::string& pem, const fs::path& file) {
  std::vector<Key> found = read_all<Key>(pem, PEM_read_bio_PrivateKey);
  if (found.empty()) throw Error("{} holds no private key", file.string());
  return std::move(found.front());
}

std::string to_pem(const Certificate& certificate) {
  return text_from([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

std::string to_pem(const Withdrawals& withdrawals) {
  return text_from([&](BIO* out) { return PEM_write_bio_X509_CRL(out, withdrawals.get()); });
}

std::string to_pem(const Key& key) {
  return text_from([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string read_pem(const fs::path& path, Secrecy secrecy) {
  const fs::path file = storage::present_path(path);
  std::error_code error;
  const std::uintmax_t size = fs::file_size(file, error);
  if (error) throw Error("cannot read {}: {}", file.string(), error.message());
  if (size > max_file_bytes) throw Error("{} is too large for a file of keys", file.string());
  const fs::perms too_open = fs::perms::others_all | fs::perms::group_write;
  if (secrecy == Secrecy::secret && (fs::status(file, error).permissions() & too_open) != fs::perms::none) {
    throw Error("{0} holds a private key, but is open to other users. Run: chmod 600 {0}", file.string());
  }
  const std::ifstream in{file};
  if (!in) throw Error("cannot read {}: {}", file.string(), std::strerror(errno));
  std::ostringstream text;
  text << in.rdbuf();
  return text.str();
}

void write_pem(const fs::path& file, const std::string& pem, Secrecy secrecy) {
  std::string draft = file.string() + ".XXXXXX";
  const int out = ::mkstemp(draft.data());  // With mode 600.
  if (out < 0) throw Error("cannot write {}: {}", file.string(), std::strerror(errno));
  errno = ENOSPC;  // A short write sets none.
  const bool written = ::write(out, pem.data(), pem.size()) == std::ssize(pem) &&
                       (secrecy == Secrecy::secret || ::fchmod(out, 0644) == 0) && ::fsync(out) == 0 &&
                       ::rename(draft.c_str(), file.c_str()) == 0;
  const int cause = errno;
  ::close(out);
  if (written) return storage::open_disk(fs::absolute(file).parent_path())->sync_names();
  ::unlink(draft.c_str());
  throw Error("cannot write {}: {}", file.string(), std::strerror(cause));
}

}  // namespace tw::trust
