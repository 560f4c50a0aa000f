#include "caller/library/body_boxes.hpp"

#include <deque>
#include <future>

#include "base/layout/overlap.hpp"
#include "tarn/error.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::library {
namespace {

constexpr std::size_t kMostFetchedAtOnce = 32;
constexpr std::size_t kOwnBlocksAhead = 4;

// Remote blocks are asked for first, so that they come while those of this home are copied.
class BoxReader {
 public:
  BoxReader(const worker::View& view, const Box<kMaxRank>& box, std::span<std::byte> values)
      : view_(view), box_(box), values_(values) {}

  void read() {
    // The caller needn't hear of the values between tasks, but sealed work depends on them too.
    if (array_.spec.is_transient()) thread_.sealer().note_carried(array_.spec.slot);
    for (const BlockNumber block : array_.layout.blocks_in(box_)) {
      if (!launch_.blocks().home_of(key(block))) throw LaunchIsOver();
      if (!array_.spec.is_transient() || array_.spec.is_temporary())
        thread_.reads().note(key(block), false);
      (launch_.blocks().is_home_of(key(block)) ? own_ : others_).push_back(block);
    }
    while (!own_.empty() || !others_.empty() || !fetches_.empty()) {
      while (!others_.empty() && fetches_.size() < kMostFetchedAtOnce) fetch_next();
      const bool has_come = !fetches_.empty() && fetches_.front().comes_within(0);
      has_come || own_.empty() ? take_fetched() : take_own();
    }
  }

 private:
  struct Fetch {
    layout::Overlap overlap;
    std::shared_ptr<std::promise<Buffer>> reply = std::make_shared<std::promise<Buffer>>();
    std::future<Buffer> part = reply->get_future();

    bool comes_within(int milliseconds) const {
      return part.wait_for(std::chrono::milliseconds(milliseconds)) == std::future_status::ready;
    }
  };

  workspace::BlockKey key(BlockNumber block) const { return {array_.spec.slot, block}; }

  void fetch_next() {
    const BlockNumber block = others_.front();
    others_.pop_front();
    const Fetch& fetch =
        fetches_.emplace_back(Fetch{layout::overlap_of(array_.layout, block, box_)});
    const detail::Lattice& part = fetch.overlap.in_block;
    launch_.call<worker::FetchBlock>(
        launch_.blocks().home_of(key(block)).value(),
        {launch_.ref(), array_.spec.slot, block, std::pair(part.first, part.count)},
        [reply = fetch.reply](worker::FetchBlock::Reply given, Duration) {
          reply->set_value(std::move(given.contents));
        });
  }

  void take_fetched() {
    Fetch& fetch = fetches_.front();
    while (!fetch.comes_within(20)) stop_if_launch_is_over();
    Buffer part = fetch.part.get();
    thread_.moved(view_).bytes_copied += part.size();
    if (part.empty()) part = workspace::zero_block(array_.shape.bytes());
    layout::copy(part.data(), layout::Selection::packed(fetch.overlap.in_block.count),
                 values_.data(), {box_.extents, fetch.overlap.in_region}, array_.element_size);
    fetches_.pop_front();
  }

  void take_own() {
    const BlockNumber block = own_.front();
    own_.pop_front();
    if (own_.size() >= kOwnBlocksAhead) launch_.blocks().ask_ahead(key(own_[kOwnBlocksAhead - 1]));
    const Result<Buffer> held = launch_.blocks().hold(key(block));
    if (!held.ok()) throw LaunchIsOver();
    const layout::Overlap overlap = layout::overlap_of(array_.layout, block, box_);
    layout::copy(held->data(), {array_.spec.layout.block, overlap.in_block}, values_.data(),
                 {box_.extents, overlap.in_region}, array_.element_size);
  }

  worker::ThreadScheduler& thread_ = worker::ThreadScheduler::current();
  worker::Launch& launch_ = thread_.launch();
  const worker::View& view_;
  const workspace::OpenArray& array_ = *view_.array;
  const Box<kMaxRank> box_;
  const std::span<std::byte> values_;
  std::deque<BlockNumber> own_;
  std::deque<BlockNumber> others_;
  std::deque<Fetch> fetches_;
};

const worker::View& view_with(detail::Slot slot, const Box<kMaxRank>& box, std::size_t bytes) {
  const worker::View* view = worker::ThreadScheduler::current().launch().blocks().view(slot);
  if (view == nullptr) throw Error(workspace::dead_handle().message);
  if (!view->array->layout.contains(box) ||
      bytes != detail::Lattice{.count = box.extents}.size() * view->array->element_size)
    throw Error("a task asked for elements that its array doesn't have");
  return *view;
}

}  // namespace

void run_apart(const std::function<void()>& iteration) {
  worker::ThreadScheduler& thread = worker::ThreadScheduler::current();
  thread.executor().whereabouts().leave();
  try {
    const worker::InRuntime in_runtime;
    iteration();
    return thread.launch().exchange().flush();
  } catch (const LaunchIsOver&) {  // Quitting unwinds nothing, so it comes last.
  }
  thread.fibers().quit();
}

void stop_if_launch_is_over() {
  if (worker::ThreadScheduler::current().launch().is_over()) throw LaunchIsOver();
}

void read_box(detail::Slot slot, const Box<kMaxRank>& box, std::span<std::byte> values) {
  const worker::View& view = view_with(slot, box, values.size());
  if (!values.empty()) BoxReader(view, box, values).read();
}

void write_box(detail::Slot slot, const Box<kMaxRank>& box, std::span<const std::byte> values) {
  const workspace::OpenArray& array = *view_with(slot, box, values.size()).array;
  if (values.empty()) return;
  worker::ThreadScheduler& thread = worker::ThreadScheduler::current();
  for (const BlockNumber block : array.layout.blocks_in(box)) {
    std::vector<workspace::BlockWrites> writes;
    writes.push_back(write_to_block(array, block, box, values));
    thread.launch().exchange().send(std::move(writes), thread.outcome());
    thread.launch().exchange().wait_while_overdrawn();
    stop_if_launch_is_over();
  }
}

void free_blocks(detail::Slot slot, const std::function<bool(BlockNumber)>& is_dead) {
  worker::ThreadScheduler::current().launch().workspace().free_blocks(slot, is_dead);
}

workspace::BlockWrites write_to_block(const workspace::OpenArray& array, BlockNumber block,
                                      const Box<kMaxRank>& box, std::span<const std::byte> values) {
  const layout::Overlap overlap = layout::overlap_of(array.layout, block, box);
  const MutableBuffer part(overlap.size() * array.element_size);
  layout::copy(values.data(), {box.extents, overlap.in_region}, part.data(),
               layout::Selection::packed(overlap.in_block.count), array.element_size);
  return {
      .slot = array.spec.slot,
      .block = block,
      .box = workspace::BoxWrite{overlap.in_block.first, overlap.in_block.count, part.freeze()}};
}

}  // namespace tarn::library
