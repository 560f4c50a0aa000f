#include "caller/library/crew.hpp"

#include "caller/library/deferral.hpp"
#include "caller/library/local_loop.hpp"
#include "caller/library/steps.hpp"
#include "caller/library/variable_watch.hpp"
#include "tarn/detail/seen_nans.hpp"

namespace tarn::library {
namespace {

constinit std::atomic<int> steps_outside_regions = 0;

}  // namespace

void Crew::run(openmp::Fork fork, openmp::Work region, unsigned /*threads*/) {
  loops::OpenStep* const step = open_step();
  Deferral* const deferral = Deferral::open();
  LocalLoop* const loop = LocalLoop::current;
  VariableWatch* const watch = VariableWatch::innermost;
  // A region within another has the same turns, unless its first thread keeps the others waiting.
  std::mutex new_turns;
  std::mutex* const turns =
      own != nullptr && own->step == step && !own->has_turn ? own->turns : &new_turns;
  const std::optional<Saving> unsaved = step == nullptr ? unfinished_saves() : std::nullopt;
  const Saving* const saves = unsaved ? &*unsaved : teams_saves;
  // No thread knows what the others have written, so each read must ask.
  detail::context.written = ~std::uint64_t{0};
  detail::context.attention = true;
  fork([&, firsts = detail::context, nans = detail::seen_nans, viewer = loops::Arrays::viewer()] {
    Member member{step, turns};
    Member* const outer = std::exchange(own, &member);
    LocalLoop* const outer_loop = std::exchange(LocalLoop::current, loop);
    const detail::Context outer_context = std::exchange(detail::context, firsts);
    const detail::SeenNans outer_nans = std::exchange(detail::seen_nans, nans);
    const auto outer_viewer = loops::Arrays::acting_for;
    if (step != nullptr) loops::Arrays::acting_for = viewer;
    const Saving* const outer_saves = std::exchange(teams_saves, saves);
    VariableWatch* const outer_watch = std::exchange(VariableWatch::innermost, watch);
    const Deferral::Scope scope(deferral);
    region();
    openmp::finish_tasks();
    loops::Arrays::acting_for = outer_viewer;
    VariableWatch::innermost = outer_watch;
    teams_saves = outer_saves;
    detail::seen_nans = outer_nans;
    detail::context = outer_context;
    LocalLoop::current = outer_loop;
    own = outer;
  });
}

Crew::OpenMark::OpenMark() { steps_outside_regions += counts_ ? 1 : 0; }

Crew::OpenMark::~OpenMark() { steps_outside_regions -= counts_ ? 1 : 0; }

bool Crew::may_have_escaped() {
  return own == nullptr && steps_outside_regions > 0 && openmp::is_other_member();
}

}  // namespace tarn::library
