#include "net/config/keys.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <limits>

#include "net/config/key_heading.hpp"
#include "net/config/toml_file.hpp"

namespace tarn::config {
namespace {

constexpr std::int64_t kKeyFormat = 1;
constexpr mode_t kOwnerOnly = 0600;

// A program's event loop may still be making a connection while the program exits.
[[maybe_unused]] const int kOpenSslOutlivesExit =
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

bool is_user_name(std::string_view user) {
  constexpr std::string_view kAllowed =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-@";
  return user.size() <= kMaxUserName && user.find_first_not_of(kAllowed) == std::string_view::npos;
}

std::string user_name_rule() {
  return fmt::format("a user's name has at most {} letters, digits and the signs . _ - @",
                     kMaxUserName);
}

void expect_kind(TomlReader& reader, std::string_view wanted) {
  const std::string kind = reader.text(reader.root(), "kind");
  if (!reader.status().ok() || kind == wanted) return;
  reader.refuse(*reader.root().get("kind"),
                fmt::format("this is a {} key, but a {} key is needed", kind, wanted));
}

Secret read_secret(TomlReader& reader) {
  const std::string digits = reader.text(reader.root(), "secret");
  Secret secret{};
  if (!reader.status().ok()) return secret;
  std::size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, digits.c_str(), '\0') != 1 ||
      size != secret.size()) {
    reader.refuse(*reader.root().get("secret"),
                  "'secret' must be 64 hexadecimal digits; copy the key file again");
  }
  return secret;
}

Status write_key_file(const std::filesystem::path& file, std::string_view kind,
                      std::string_view details, const Secret& secret) {
  const std::string text =
      fmt::format("{}\nformat = {}\nkind = \"{}\"\n{}secret = \"{:02x}\"\n", kKeyHeading,
                  kKeyFormat, kind, details, fmt::join(secret, ""));
  return replace_file(file, text, kOwnerOnly);
}

}  // namespace

void fill_random(std::span<std::uint8_t> out) {
  TARN_CHECK(RAND_bytes(out.data(), static_cast<int>(out.size())) == 1);
}

Secret derive(const Secret& secret, std::string_view purpose, std::string_view message) {
  const std::string input = fmt::format("tarn {}\n{}", purpose, message);
  Secret result{};
  TARN_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                  reinterpret_cast<const unsigned char*>(input.data()), input.size(), result.data(),
                  nullptr) != nullptr);
  return result;
}

NodeKey make_node_key() {
  NodeKey key;
  fill_random(key.secret);
  return key;
}

Result<ClientKey> make_client_key(const NodeKey& node_key, std::string user,
                                  std::uint32_t generation) {
  if (!is_user_name(user)) return Status{Code::kInvalid, user_name_rule()};
  const Secret secret =
      derive(node_key.secret, "client key", fmt::format("{} {}", generation, user));
  return ClientKey{std::move(user), generation, secret};
}

Result<NodeKey> read_node_key(const std::filesystem::path& file) {
  const auto text = read_text(file);
  if (!text.ok()) return text.status();
  TomlReader reader(file, *text, kKeyFormat);
  expect_kind(reader, "node");
  reader.allow_only(reader.root(), {"format", "kind", "founding", "ends_shares", "secret"});
  const NodeKey key{
      read_secret(reader),
      reader.integer(reader.root(), "founding", 0, std::numeric_limits<std::int64_t>::max(), 0),
      reader.integer(reader.root(), "ends_shares", 0, 1, 0) == 1};
  if (!reader.status().ok()) return reader.status();
  return key;
}

Result<ClientKey> read_client_key(const std::filesystem::path& file) {
  const auto text = read_text(file);
  if (!text.ok()) return text.status();
  TomlReader reader(file, *text, kKeyFormat);
  const toml::table& root = reader.root();
  expect_kind(reader, "client");
  reader.allow_only(root, {"format", "kind", "user", "generation", "secret"});
  ClientKey key;
  key.user = reader.text(root, "user");
  if (!is_user_name(key.user)) reader.refuse(*root.get("user"), user_name_rule());
  key.generation = reader.integer(root, "generation", 0, std::numeric_limits<std::uint32_t>::max());
  key.secret = read_secret(reader);
  if (!reader.status().ok()) return reader.status();
  return key;
}

Status write_key(const std::filesystem::path& file, const NodeKey& key) {
  std::string details = key.founding != 0 ? fmt::format("founding = {}\n", key.founding) : "";
  if (key.ends_shares) details += "ends_shares = 1\n";
  return write_key_file(file, "node", details, key.secret);
}

Status write_key(const std::filesystem::path& file, const ClientKey& key) {
  const auto details = fmt::format("user = {}\ngeneration = {}\n", quote(key.user), key.generation);
  return write_key_file(file, "client", details, key.secret);
}

}  // namespace tarn::config
