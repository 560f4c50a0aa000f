#include "store/client/call_text.hpp"

#include <charconv>
#include <iomanip>
#include <sstream>

#include "store/blocks/protocol.hpp"
#include "store/client/client.hpp"

namespace tarn::store {
namespace {

constexpr std::string_view kCallPrefix = "call";
constexpr std::string_view kIsUnknown = " is unknown: ";
constexpr std::string_view kMayTakeEffect = ". It may still take effect";

constexpr int kHexadecimal = 16;

struct Parsed {
  std::optional<CallId> id;
  std::optional<Dispersal> dispersal;
};

Parsed parsed(const std::string& text) {
  constexpr std::size_t kFieldsOfId = 4;
  if (!text.starts_with(kCallPrefix)) return {};
  std::vector<std::uint64_t> fields;
  const char* const end = text.data() + text.size();
  for (const char* at = text.data() + kCallPrefix.size(); at != end;)
    at = std::from_chars(at + 1, end, fields.emplace_back(), kHexadecimal).ptr;
  if (fields.size() < kFieldsOfId) return {};
  const CallId id{fields[0], fields[1], static_cast<std::uint32_t>(fields[2]),
                  static_cast<GroupId>(fields[3])};
  RangeSet groups;
  for (std::size_t k = kFieldsOfId + 1; k + 1 < fields.size(); k += 2)
    if (fields[k] < fields[k + 1]) groups.add(fields[k], fields[k + 1]);
  std::optional<Dispersal> dispersal;
  if (fields.size() > kFieldsOfId) dispersal = {fields[kFieldsOfId], std::move(groups)};
  return text_of(id, dispersal) == text ? Parsed{id, dispersal} : Parsed{};
}

}  // namespace

std::string text_of(const CallId& id) {
  return fmt::format("{}-{:016x}-{:x}-{:x}-{:x}", kCallPrefix, id.session, id.sequence, id.born_s,
                     number(id.group));
}

std::string text_of(const CallId& id, const std::optional<Dispersal>& dispersal) {
  if (!dispersal) return text_of(id);
  std::string text = fmt::format("{}-{:x}", text_of(id), dispersal->map_version);
  for (const auto& [first, end] : dispersal->groups.runs())
    text += fmt::format("-{:x}-{:x}", first, end);
  return text;
}

std::optional<CallId> parse_call(const std::string& text) { return parsed(text).id; }

std::optional<Dispersal> dispersal_in(const std::string& text) { return parsed(text).dispersal; }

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
  text << "the outcome of call " << std::quoted(call) << kIsUnknown << trouble << kMayTakeEffect
       << ", in whole or not at all; settle that call ID to find out";
  return {.code = Code::kOutcomeUnknown, .message = text.str(), .subject = call};
}

std::string trouble_in(const Status& outcome_unknown) {
  const std::string& text = outcome_unknown.message;
  const std::size_t first = text.find(kIsUnknown) + kIsUnknown.size();
  return text.substr(first, text.rfind(kMayTakeEffect) - first);
}

std::string call_in(const Status& outcome_unknown) { return outcome_unknown.subject; }

}  // namespace tarn::store
