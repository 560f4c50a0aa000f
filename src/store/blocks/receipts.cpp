#include "store/blocks/receipts.hpp"

#include <openssl/sha.h>

#include <algorithm>
#include <span>

#include "base/check.hpp"
#include "store/blocks/backups.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::blocks {
namespace {

ReceiptKey::Kind kind_of(const std::string& private_name) {
  const std::string name = plain_name(private_name);
  if (catalog::is_token_under(kExtensionsPrefix, name)) return ReceiptKey::Kind::kExtension;
  return name.starts_with(kPythonsPrefix) ? ReceiptKey::Kind::kPython : ReceiptKey::Kind::kCpp;
}

}  // namespace

std::optional<Receipts::Key> Receipts::key_of(const std::string& name) {
  if (name.empty()) return std::nullopt;
  Key key{storage::checksum_of(std::as_bytes(std::span(name))), {.kind = kind_of(name)}};
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  TARN_CHECK(SHA256(reinterpret_cast<const std::uint8_t*>(name.data()), name.size(),
                    digest.data()) != nullptr);
  std::copy_n(digest.begin(), key.exact.digest.size(), key.exact.digest.begin());
  return key;
}

Receipts::Key Receipts::badge_of(const std::string& first_step) {
  return {0, {key_of(first_step).value_or(Key{}).exact.digest, Key::Kind::kJob}};
}

Receipts::Key Receipts::trace_of(Key badge, const std::string& array) {
  return {storage::checksum_of(std::as_bytes(std::span(array))) | 1,
          {badge.exact.digest, Key::Kind::kJob}};
}

std::optional<Receipts::Key> Receipts::job_of(Key key) {
  return key.exact.kind == Key::Kind::kJob ? std::optional(Key{0, key.exact}) : std::nullopt;
}

void Receipts::spoil_after(ArrayId array, LogIndex index) {
  const auto found = arrays_.find(array);
  if (found == arrays_.end()) return;
  for (auto& [name, receipt] : found->second) {
    if (receipt.index > index) receipt.is_whole = false;
  }
}

std::optional<bool> Receipts::find(ArrayId array, Key name) const {
  const auto receipts = arrays_.find(array);
  if (receipts == arrays_.end()) return std::nullopt;
  auto found = receipts->second.find(name);
  if (found == receipts->second.end()) found = receipts->second.find({name.checksum});
  return found == receipts->second.end() ? std::nullopt : std::optional(found->second.is_whole);
}

bool Receipts::contains(Key name) const {
  return std::ranges::any_of(arrays_,
                             [&](const auto& item) { return find(item.first, name).has_value(); });
}

std::vector<Receipts::Key> Receipts::keys_of(ArrayId array, LogIndex at) const {
  std::vector<Key> keys;
  if (!arrays_.contains(array)) return keys;
  for (const auto& [name, receipt] : arrays_.at(array))
    if (receipt.index <= at) keys.push_back(name);
  return keys;
}

Receipts::Keys Receipts::keys_at(const std::function<LogIndex(ArrayId)>& index_for) const {
  Keys keys;
  for (const auto& [array, receipts] : arrays_) {
    const LogIndex at = index_for(array);
    for (const auto& [name, receipt] : receipts)
      if (receipt.index <= at) keys[array].insert(name);
  }
  return keys;
}

}  // namespace tarn::blocks
