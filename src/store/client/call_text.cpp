#include "store/client/call_text.hpp"

#include <array>
#include <charconv>
#include <iomanip>
#include <sstream>

#include "store/blocks/protocol.hpp"
#include "store/client/client.hpp"

namespace tarn::store {
namespace {

constexpr std::string_view kCallPrefix = "call";

constexpr int kHexadecimal = 16;

}  // namespace

std::string text_of(const CallId& id) {
  return fmt::format("{}-{:016x}-{:x}-{:x}-{:x}", kCallPrefix, id.session, id.sequence, id.born_s,
                     number(id.group));
}

std::optional<CallId> parse_call(const std::string& text) {
  if (!text.starts_with(kCallPrefix)) return std::nullopt;
  std::array<std::uint64_t, 4> fields{};
  const char* at = text.data() + kCallPrefix.size();
  const char* const end = text.data() + text.size();
  for (std::uint64_t& field : fields) {
    if (at == end) return std::nullopt;
    at = std::from_chars(at + 1, end, field, kHexadecimal).ptr;
  }
  const CallId id{fields[0], fields[1], static_cast<std::uint32_t>(fields[2]),
                  static_cast<GroupId>(fields[3])};
  return text_of(id) == text ? std::optional(id) : std::nullopt;
}

Status check_call_name(const std::string& name) {
  if (name.empty()) return fault(Code::kInvalid, "a call ID can't be empty");
  if (name.size() > blocks::kMaxNameBytes) {
    return fault(Code::kLimit, "a call ID may have {} bytes, and this one has {}",
                 blocks::kMaxNameBytes, name.size());
  }
  if (parse_call(name)) {
    return fault(Code::kInvalid, "\"{}\" has the form of Tarn's own call IDs. Choose another",
                 name);
  }
  return {};
}

Status outcome_unknown(const std::string& call, const std::string& cause) {
  // A fault speaks for one copy of the request, and another may have been applied.
  const std::string_view trouble = std::string_view(cause).substr(0, cause.find(". Nothing "));
  std::ostringstream text;
  text << "the outcome of call " << std::quoted(call) << " is unknown: " << trouble
       << ". It may still take effect, in whole or not at all; settle that call ID to find out";
  return {.code = Code::kOutcomeUnknown, .message = text.str(), .subject = call};
}

std::string call_in(const Status& outcome_unknown) { return outcome_unknown.subject; }

}  // namespace tarn::store
