#pragma once

// Keys, certificates and lists of withdrawals as text, and their files.

#include <filesystem>
#include <vector>

#include "trust/openssl.hpp"

namespace tw::trust {

/// Each passes over blocks of other kinds.
std::vector<Certificate> certificates_in(const std::string& pem);
std::vector<Withdrawals> withdrawals_in(const std::string& pem);

/// It does not end with a whole block. The readers above stop there in silence.
bool is_cut_short(const std::string& pem);

/// Each throws Error, naming `file`, if there is none.
Certificate first_certificate(const std::string& pem, const std::filesystem::path& file);
Key first_key(const std::string& pem, const std::filesystem::path& file);

std::string to_pem(const Certificate& certificate);
std::string to_pem(const Withdrawals& withdrawals);
std::string to_pem(const Key& key);

enum class Secrecy : std::uint8_t { open, secret };

/// Throws Error, also for a secret that any user of the host may read.
std::string read_pem(const std::filesystem::path& file, Secrecy secrecy);
/// Replaces the file in one step, durably. A secret is never readable by others, even for a moment.
void write_pem(const std::filesystem::path& file, const std::string& pem, Secrecy secrecy);

}  // namespace tw::trust
