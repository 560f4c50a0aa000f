#include "files/labels/steps_note.hpp"

#include <absl/strings/escaping.h>

#include <bit>
#include <cstring>

namespace tarn::labels {

// A note is the keys' bytes in base 64, which then needs no padding.
static_assert(sizeof(blocks::ReceiptKey) == 24 && std::endian::native == std::endian::little &&
              std::has_unique_object_representations_v<blocks::ReceiptKey>);

std::string steps_note(const store::ReceiptKeys& receipts) {
  std::string bytes;
  for (const blocks::ReceiptKey& key : receipts)
    bytes.append(reinterpret_cast<const char*>(&key), sizeof key);
  return absl::Base64Escape(bytes);
}

store::ReceiptKeys receipts_in_note(const std::string& note) {
  blocks::ReceiptKey key;
  std::string bytes;
  if (!absl::Base64Unescape(note, &bytes) || bytes.size() % sizeof key != 0)
    fail("its attribute {}... is damaged. Without that, its values hold no named step",
         kStepsPrefix);
  store::ReceiptKeys receipts;
  for (std::size_t at = 0; at < bytes.size(); at += sizeof key) {
    std::memcpy(static_cast<void*>(&key), &bytes[at], sizeof key);
    receipts.insert(key);
  }
  return receipts;
}

void add_steps_note(TypedAttributes& attributes, const std::string& note) {
  if (note.empty()) return;
  const std::uint64_t checksum = std::hash<std::string>()(note);
  attributes[fmt::format("{}{:016x}", kStepsPrefix, checksum)] = note;
}

std::string steps_noted_in(const TypedAttributes& attributes) {
  std::string all;
  for (const auto& [key, value] : attributes)
    if (key.starts_with(kStepsPrefix)) all += text_of(value);
  return all;
}

}  // namespace tarn::labels
