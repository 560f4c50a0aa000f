#include "store/blocks/receipts.hpp"

#include <openssl/sha.h>

#include <algorithm>
#include <span>

#include "base/check.hpp"
#include "store/blocks/backups.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/jobs.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::blocks {
namespace {

ReceiptKey::Kind kind_of(const std::string& private_name) {
  const std::string name = user_and_name_in(private_name).second;
  if (catalog::is_token_under(kExtensionsPrefix, name)) return ReceiptKey::Kind::kExtension;
  return name.starts_with(catalog::kPythonsPrefix) ? ReceiptKey::Kind::kPython
                                                   : ReceiptKey::Kind::kCpp;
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

bool Receipts::has(ArrayId array, Key name) const {
  const auto own = arrays_.find(array);
  return own != arrays_.end() &&
         (own->second.contains(name) || own->second.contains({name.checksum}));
}

}  // namespace tarn::blocks
