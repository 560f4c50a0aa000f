#include "caller/library/instant.hpp"

#include "caller/library/arrays.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"

namespace tarn::library {
namespace {

constexpr std::string_view kWhat = "taking a snapshot";

// The step may have used the program's handle, so that can't be replaced. In an extension's
// function it is longer than the record, whose coordinates then don't fit it.
loops::Arrays::Pointer handle_in_step(loops::Program& program, const Record& record) {
  loops::Arrays::Pointer known = program.arrays.find(record.id);
  if (!known) return program.arrays.add(record);
  const Index more = known->spec.layout.length() - record.layout.length();
  if (more == 0 || (more > 0 && !record.attributes.contains(catalog::kCoordinatesKey)))
    return known;
  throw Error(
      fmt::format("\"{}\" has another length in this step than on the cluster, as it has been or "
                  "is being extended. Use it outside the step",
                  record.name));
}

}  // namespace

struct Instant::Own {
  Own(loops::Program& program, const loops::Reach& reach)
      : arrays(reach.fixed), chain(program, reach), step(checked(kWhat, chain.begin({}))) {
    // So a snapshot that a fault has cost is replaced only by one that holds the same.
    step->log.note_all_read(arrays);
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
    const loops::Arrays::Pointer array = open_step() != nullptr
                                             ? handle_in_step(running, record)
                                             : running.arrays.make_unlisted(record);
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
