#include "trust/authority.hpp"

#include <algorithm>
#include <cstring>
#include <set>

#include "storage/disk.hpp"
#include "trust/certificate.hpp"
#include "trust/pem.hpp"
#include "trust/web_keys.hpp"

namespace tw::trust {
namespace {

// The authority's subfolders. All but the first hold certificates without their keys.
constexpr const char* signers = "signers";
constexpr const char* present = "present";
constexpr const char* replaced = "replaced";
constexpr const char* withdrawn = "withdrawn";

std::vector<fs::path> files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  for (const fs::path& file : fs::directory_iterator{folder}) {
    if (file.extension() == ".pem") files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

Certificate read_certificate(const fs::path& file) {
  return first_certificate(read_pem(file, Secrecy::open), file);
}

std::vector<Certificate> read_certificates(const fs::path& folder) {
  std::vector<Certificate> certificates;
  for (const fs::path& file : files_in(folder)) certificates.push_back(read_certificate(file));
  return certificates;
}

KeyPair read_pair(const fs::path& file) {
  const std::string pem = read_pem(file, Secrecy::secret);
  return {first_key(pem, file), first_certificate(pem, file)};
}

void write_pair(const fs::path& file, const KeyPair& pair) {
  write_pem(file, to_pem(pair.key) + to_pem(pair.certificate), Secrecy::secret);
}

void file_under(const fs::path& folder, const fs::path& record) {
  fs::rename(record, folder / (fingerprint_of(read_certificate(record).get()) + ".pem"));
  for (const fs::path& changed : {folder, record.parent_path()}) storage::open_disk(changed)->sync_names();
}

void make_private_folder(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  storage::make_directory(folder);
  fs::permissions(folder, fs::perms::owner_all);
}

}  // namespace

Authority::Authority(fs::path keys, Duration valid_for) : keys_(std::move(keys)), valid_for_(valid_for) {
  make_private_folder(keys_);
  lock_ = storage::await_directory_lock(keys_);
  const bool in_use = fs::exists(trusted_file(keys_));
  if (in_use && (!fs::exists(records(signers)) || files_in(records(signers)).empty())) {
    throw Error("{} has the certificates of an authority, but not its key. Certify where that is kept",
                keys_.string());
  }
  make_private_folder(keys_ / "authority");
  for (const char* kind : {signers, present, replaced, withdrawn}) make_private_folder(records(kind));
  if (files_in(records(signers)).empty()) {
    add_authority();
  } else if (!in_use) {
    publish_trust();
  }
}

void Authority::provide_for(const std::vector<std::string>& nodes) {
  std::vector holders{first_operator()};
  std::ranges::transform(nodes, std::back_inserter(holders), node_holder);
  for (const Holder& holder : holders) {
    const fs::path file = identity_file(keys_, holder);
    if (!fs::exists(file) || time_left(read_certificate(file).get()) < renewal_margin) issue(holder);
  }
  if (!fs::exists(token_file(keys_)))
    write_pem(written_.emplace_back(token_file(keys_)), make_token() + '\n', Secrecy::secret);
}

void Authority::provide_all(const std::vector<Holder>& holders) {
  std::set<std::string> ever_withdrawn;
  for (const Certificate& certificate : read_certificates(records(withdrawn)))
    ever_withdrawn.insert(holder_of(certificate.get()).label());
  std::vector<const Holder*> due;
  for (const Holder& holder : holders) {
    const fs::path record = identity_file(records(present), holder);
    if (fs::exists(record)) {
      const Certificate last = read_certificate(record);
      if (holder_of(last.get()) == holder && time_left(last.get()) >= renewal_margin) continue;
    } else if (ever_withdrawn.contains(holder.label())) {
      throw Error("{} has been withdrawn. Take it off the list, or certify it by itself", holder.label());
    }
    due.push_back(&holder);
  }
  for (const Holder* holder : due) issue(*holder);
}

void Authority::issue(const Holder& holder) {
  const KeyPair identity = make_identity(holder, valid_for_, read_pair(files_in(records(signers)).back()));
  // Recorded first, so that no certificate is about that cannot be withdrawn.
  const fs::path record = identity_file(records(present), holder);
  if (fs::exists(record)) file_under(records(replaced), record);
  write_pem(record, to_pem(identity.certificate), Secrecy::open);
  write_pair(written_.emplace_back(identity_file(keys_, holder)), identity);
}

void Authority::renew_all() {
  for (const Certificate& certificate : read_certificates(records(present)))
    issue(holder_of(certificate.get()));
}

void Authority::add_authority() {
  const std::vector<fs::path> files = files_in(records(signers));
  const int number = files.empty() ? 1 : std::stoi(files.back().stem()) + 1;
  write_pair(records(signers) / fmt::format("{:06}.pem", number), make_authority());
  publish_trust();
}

void Authority::withdraw(const std::string& label) {
  bool known = false;
  for (const char* kind : {present, replaced, withdrawn}) {
    for (const fs::path& record : files_in(records(kind))) {
      const Holder holder = holder_of(read_certificate(record).get());
      if (holder.label() != label) continue;
      known = true;
      file_under(records(withdrawn), record);
      fs::remove(identity_file(keys_, holder));
    }
  }
  if (!known) throw Error("no certificate was issued to \"{}\". Name it as its file is: client-NAME", label);
  publish_trust();
}

void Authority::withdraw_replaced() {
  for (const fs::path& record : files_in(records(replaced))) file_under(records(withdrawn), record);
  const std::vector<Certificate> in_use = read_certificates(records(present));
  std::vector<fs::path> older = files_in(records(signers));
  older.pop_back();
  for (const fs::path& file : older) {
    const KeyPair signer = read_pair(file);
    if (std::ranges::none_of(in_use, [&](const Certificate& each) { return is_issued_by(each, signer); }))
      fs::remove(file);
  }
  storage::open_disk(records(signers))->sync_names();
  publish_trust();
}

void Authority::publish_trust() {
  const std::vector<Certificate> refused = read_certificates(records(withdrawn));
  std::string pem;
  for (const fs::path& file : files_in(records(signers))) {
    const KeyPair signer = read_pair(file);
    pem += to_pem(signer.certificate) + to_pem(make_withdrawals(refused, signer));
  }
  write_pem(trusted_file(keys_), pem, Secrecy::open);
  if (std::ranges::count(written_, trusted_file(keys_)) == 0) written_.push_back(trusted_file(keys_));
}

}  // namespace tw::trust
