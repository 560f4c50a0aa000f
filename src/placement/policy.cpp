#include "placement/policy.hpp"

#include <charconv>

namespace tarn::placement {

Result<Policy> parse_policy(std::string_view text) {
  if (text.empty() || text == "adaptive") return Policy{};
  if (text == "random") return Policy{Policy::Kind::kRandom};
  if (text == "ship") return Policy{Policy::Kind::kFraction, 1};
  if (text == "fetch") return Policy{Policy::Kind::kFraction, 0};
  double fraction = -1;
  const auto parsed = std::from_chars(text.begin(), text.end(), fraction);
  if (parsed.ptr == text.end() && fraction >= 0 && fraction <= 1)
    return Policy{Policy::Kind::kFraction, fraction};
  return fault(Code::kInvalid,
               "TARN_POLICY is \"{}\". Set it to adaptive, ship, fetch, random, or a fraction to "
               "ship from 0 to 1",
               text);
}

}  // namespace tarn::placement
