#include "caller/library/boxes_in_bodies.hpp"

#include "caller/library/local_loop.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::library {
namespace {

using worker::ThreadScheduler;

const workspace::OpenArray& array_with(detail::Slot slot, const layout::Region& box,
                                       const char* what, std::optional<std::size_t> bytes) {
  const worker::InRuntime in_runtime;
  const workspace::OpenArray* array = nullptr;
  if (LocalLoop* local = LocalLoop::current) {
    array = &local->array_in(slot);
  } else {
    ThreadScheduler& thread = ThreadScheduler::current();
    thread.fibers().check_may_wait();
    const worker::View* view = thread.launch().blocks().view(slot);
    if (view == nullptr) thread.fibers().refuse_index(view, 0, 0, 0, 0);
    array = view->array;
  }
  if (const std::optional<std::string> misfit = misfit_of(*array, box, what, bytes))
    detail::refuse_body(misfit->c_str());
  return *array;
}

// Null if the body must go element by element.
ThreadScheduler* own_thread() {
  if (LocalLoop::current != nullptr || worker::Team::member() != nullptr) return nullptr;
  ThreadScheduler& thread = ThreadScheduler::current();
  const worker::FiberState& fiber = thread.fibers().state();
  const bool is_iteration = fiber.kind == worker::FiberState::Kind::kRows ||
                            fiber.kind == worker::FiberState::Kind::kIteration;
  return is_iteration && fiber.depth == 0 ? &thread : nullptr;
}

// Calls `visit(index, offset)`, where the offset is that of the element's value in bytes.
void for_each_element(const workspace::OpenArray& array, const layout::Region& box, auto visit) {
  std::size_t offset = 0;
  workspace::for_each_line(box, [&](workspace::Line line) {
    for (; line.count > 0; --line.count, ++line.first[line.axis], offset += array.element_size)
      visit(line.first, offset);
  });
}

}  // namespace

std::optional<std::string> misfit_of(const workspace::OpenArray& array, const layout::Region& box,
                                     const char* what, std::optional<std::size_t> bytes) {
  const layout::Layout& layout = array.layout;
  if (!layout.contains(box))
    return fmt::format(
        "the box at {} of extents {} is out of bounds for \"{}\", whose extents are {}",
        layout.text_of(box.first), layout.text_of(box.extents), array.spec.name,
        layout.text_of(layout.spec().extents));
  const std::size_t count = detail::Lattice{.count = box.extents}.size();
  if (!bytes || *bytes == count * array.element_size) return std::nullopt;
  return fmt::format("{} on \"{}\" was given {} values for a box of {}", what, array.spec.name,
                     *bytes / array.element_size, count);
}

std::size_t count_in_body(detail::Slot slot, const layout::Region& box) {
  constexpr std::size_t kMostBytes = std::size_t{1} << 30;
  const std::size_t size = array_with(slot, box, "Array::get", std::nullopt).element_size;
  const std::size_t count = detail::Lattice{.count = box.extents}.size();
  if (count * size > kMostBytes)
    detail::refuse_body("a body may get at most 1 GiB at once. Get smaller boxes");
  return count;
}

void get_in_body(detail::Slot slot, const layout::Region& box, std::span<std::byte> values) {
  const workspace::OpenArray& array = array_with(slot, box, "Array::get", values.size());
  if (values.empty()) return;
  if (ThreadScheduler* thread = own_thread();
      thread != nullptr && (detail::context.written & worker::bit_of(slot)) == 0) {
    const worker::InRuntime in_runtime;
    return thread->reads().get(*thread->launch().blocks().view(slot), box, values.data());
  }
  for_each_element(array, box, [&](const detail::Point4& at, std::size_t offset) {
    array.store(&values[offset], 0, detail::read(slot, at[0], at[1], at[2], at[3]));
  });
}

void put_in_body(detail::Slot slot, const layout::Region& box, std::span<const std::byte> values,
                 bool is_last) {
  const workspace::OpenArray& array = array_with(slot, box, "Array::put", values.size());
  if (values.empty()) return;
  if (ThreadScheduler* thread = own_thread()) {
    const worker::InRuntime in_runtime;
    if (thread->writes().put(*thread->launch().blocks().view(slot), box, values.data(), is_last))
      return;
  }
  for_each_element(array, box, [&](const detail::Point4& at, std::size_t offset) {
    detail::assign(slot, at[0], at[1], at[2], at[3], array.load(&values[offset], 0));
  });
}

}  // namespace tarn::library
