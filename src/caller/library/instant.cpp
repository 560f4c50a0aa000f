#include "caller/library/instant.hpp"

#include "caller/library/arrays.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"

namespace tarn::library {
namespace {

constexpr std::string_view kWhat = "taking a snapshot";

}  // namespace

struct Instant::Own {
  Own(loops::Program& program, const loops::Reach& reach)
      : arrays(reach.fixed), chain(program, reach), step(checked(kWhat, chain.begin({}))) {
    // So a snapshot that a fault has cost is replaced only by one that holds the same.
    for (const auto& [slot, array] : arrays)
      step->effects.read[array->spec.id].add(0, array->layout.block_count());
  }
  Own(const Own&) = delete;
  ~Own() { chain.abandon(*step); }

  const std::map<detail::Slot, loops::Arrays::Pointer> arrays;
  loops::Chain chain;
  const std::shared_ptr<loops::Step> step;
};

Instant::Instant(const std::vector<Record>& records) {
  loops::Program& running = program(kWhat);
  loops::Reach reach;
  for (const Record& record : records) {
    const loops::Arrays::Pointer array =
        open_step() != nullptr ? running.arrays.add(record) : running.arrays.make_unlisted(record);
    handles_.push_back(handle_for(*array));
    reach.fixed[array->spec.slot] = array;
  }
  if (open_step() == nullptr) own_ = std::make_unique<Own>(running, reach);
}

Instant::~Instant() = default;

void Instant::get(detail::Slot slot, const Box<kMaxRank>& box, std::span<std::byte> values) {
  if (!own_) return detail::get(slot, box, values);
  const loops::KnownArray& array = *own_->arrays.at(slot);
  check(fmt::format("reading from \"{}\"", array.spec.name),
        loops::OpenStep(own_->chain, *own_->step).get(array, box, values));
}

}  // namespace tarn::library
