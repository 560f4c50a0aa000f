#include "store/catalog/rulings.hpp"

#include "store/storage/blob.hpp"

namespace tarn::catalog {

void Rulings::add(Scope scope, std::string subject, std::uint64_t drawn) {
  const Buffer seed = wire::encode_flat(std::tuple(token(), drawn, subject));
  kept_.push_back({storage::checksum_of(seed.bytes()), scope, std::move(subject)});
  if (kept_.size() <= kMostKept) return;
  before_kept_ = kept_.front().token;
  kept_.pop_front();
}

Status Rulings::check(const StepName& name, std::uint64_t begun) const {
  const auto ruled_out = [](std::string_view cause) {
    return fault(Code::kRuledOut, "since this try began, {}. Nothing was written; run it again",
                 cause);
  };
  const std::string given = name.given();
  for (std::size_t k = kept_.size(); k-- > 0;) {
    const Ruling& ruling = kept_[k];
    if (ruling.token == begun) return {};
    if (ruling.scope == Scope::kStep && ruling.subject == given)
      return ruled_out(
          "settle() has answered that its name was not applied, so it will never be applied");
    if ((ruling.scope == Scope::kJob && name.job == ruling.subject) ||
        (ruling.scope == Scope::kJobsWithPrefix && name.job.starts_with(ruling.subject)))
      return fault(Code::kRuledOut,
                   "since this try began, its job has been forgotten or restored. Nothing was "
                   "written; run the job again from its first step");
  }
  if (begun == before_kept_) return {};
  return ruled_out(
      fmt::format("a loss was accepted, or over {} names were settled, of which its own may be one",
                  kMostKept));
}

}  // namespace tarn::catalog
