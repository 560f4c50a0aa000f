#include "base/status.hpp"

namespace tarn {
namespace {

constexpr std::uint8_t kHasReason = 0x80;  // In the code's byte.

}  // namespace

void Status::write_to(wire::Writer& writer) const {
  const bool has_reason = reason != Reason::kNone || !subject.empty();
  writer.put(static_cast<std::uint8_t>(static_cast<int>(code) | (has_reason ? kHasReason : 0)));
  writer.put(message);
  if (has_reason) writer.put(std::tie(reason, subject));
}

void Status::read_from(wire::Reader& reader) {
  std::uint8_t first = 0;
  reader.get(first);
  *this = {static_cast<Code>(first & ~kHasReason)};
  reader.get(message);
  if ((first & kHasReason) == 0) return;
  reader.get(reason);
  reader.get(subject);
}

}  // namespace tarn
