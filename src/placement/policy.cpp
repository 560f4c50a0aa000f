#include "placement/policy.hpp"

#include <charconv>

namespace tarn::placement {

Result<Policy> parse_policy(std::string_view text) {
  using enum Policy::Place;
  if (text.empty() || text == "adaptive") return Policy{};
  if (text == "random") return Policy{Policy::Kind::kRandom, 0, kRandom};
  if (text == "workers") return Policy{.place = kWorkers};
  if (text == "program") return Policy{.place = kProgram};
  if (text == "ship") return Policy{Policy::Kind::kFraction, 1, kWorkers};
  if (text == "fetch") return Policy{Policy::Kind::kFraction, 0, kWorkers};
  double fraction = -1;
  const auto parsed = std::from_chars(text.begin(), text.end(), fraction);
  if (parsed.ptr == text.end() && fraction >= 0 && fraction <= 1)
    return Policy{Policy::Kind::kFraction, fraction, kWorkers};
  return fault(Code::kInvalid,
               "TARN_POLICY is \"{}\". Set it to adaptive, workers, program, ship, fetch, random, "
               "or a fraction to "
               "ship from 0 to 1",
               text);
}

}  // namespace tarn::placement
