#include "process_state/ambient/thread_locals.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/check.hpp"
#include "process_state/globals/symbols.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::ambient {
namespace {

using Word = std::uintptr_t;

[[gnu::tls_model("initial-exec")]] constinit thread_local ThreadLocalWatch* watch = nullptr;

Word thread_pointer() { return reinterpret_cast<Word>(__builtin_thread_pointer()); }

// A module that is loaded with the program has its variables at one distance from every thread's
// thread pointer.
struct Module {
  globals::Object object;
  std::uint64_t id = 0;
  const globals::SystemLibrary* library = nullptr;  // Null for one of the program's own.
  Word distance = 0;
  std::size_t size = 0;
  std::span<const std::byte> initial;  // The rest start as zeros.

  std::span<std::byte> live() const {
    return {reinterpret_cast<std::byte*>(thread_pointer() + distance), size};
  }
};

using Modules = std::vector<std::reference_wrapper<const Module>>;

std::vector<Module> find_modules() {
  std::vector<Module> found;
  for (const globals::Object& object : globals::program_objects()) {
    const globals::SystemLibrary* library = globals::find_system_library(object.file_name());
    if (library == nullptr && kind_of(object) != globals::Kind::kOwn) continue;
    for (const Elf64_Phdr& segment : object.segments()) {
      if (segment.p_type != PT_TLS) continue;
      const auto* initial = reinterpret_cast<const std::byte*>(object.base() + segment.p_vaddr);
      found.push_back({object,
                       object.range().id,
                       library,
                       object.thread_locals() - thread_pointer(),
                       segment.p_memsz,
                       {initial, segment.p_filesz}});
    }
  }
  return found;
}

// Those whose state travels. Never destroyed, since destructors of globals may launch loops.
Modules modules() {
  static const auto* const kModules = new std::vector(find_modules());
  Modules travelling;
  for (const Module& module : *kModules) {
    if (module.library == nullptr || module.library->travels) travelling.emplace_back(module);
  }
  return travelling;
}

bool is_initial(const Module& module, std::size_t begin, std::size_t end) {
  const std::byte* live = module.live().data();
  const std::size_t zeros = std::clamp(module.initial.size(), begin, end);
  if (zeros > begin && std::memcmp(live + begin, &module.initial[begin], zeros - begin) != 0)
    return false;
  return zeros == end || (live[zeros] == std::byte{} &&
                          std::memcmp(live + zeros, live + zeros + 1, end - zeros - 1) == 0);
}

void note_own_addresses(ThreadValues& values, const Modules& travelling) {
  for (std::size_t at = 0; at + sizeof(Word) <= values.bytes.size(); at += sizeof(Word)) {
    Word word = 0;
    std::memcpy(&word, &values.bytes[at], sizeof word);
    word -= thread_pointer();
    const auto holds_it = [=](const Module& module) {
      return word - module.distance <= module.size;
    };
    if (std::ranges::none_of(travelling, holds_it)) continue;
    std::memcpy(&values.bytes[at], &word, sizeof word);
    values.own_addresses.push_back(at);
  }
}

std::vector<ThreadValues> capture_from(const Modules& travelling) {
  constexpr std::size_t kStretch = 512;
  std::vector<ThreadValues> all;
  for (const Module& module : travelling) {
    for (std::size_t begin = 0; begin < module.size; begin += kStretch) {
      const std::size_t end = std::min(begin + kStretch, module.size);
      if (module.library == nullptr && is_initial(module, begin, end)) continue;
      const std::byte* live = module.live().data();
      note_own_addresses(
          all.emplace_back(ThreadValues{module.id, begin, {live + begin, live + end}}), travelling);
    }
  }
  return all;
}

}  // namespace

bool has_own_thread_locals() {
  constexpr std::size_t kTarnsBytes = 4096;  // See wrap_main.cpp.
  return std::ranges::any_of(modules(), [](const Module& module) {
    return module.library == nullptr &&
           (!module.object.path().empty() || module.size > kTarnsBytes);
  });
}

std::vector<ThreadValues> capture_thread_locals() { return capture_from(modules()); }

std::vector<ThreadValues> capture_own_thread_locals() {
  Modules own = modules();
  std::erase_if(own, [](const Module& module) { return module.library != nullptr; });
  return capture_from(own);
}

void assign_thread_locals(std::span<const ThreadValues> values) {
  const Modules travelling = modules();
  for (const Module& module : travelling) {
    if (module.library != nullptr) continue;
    const std::span<std::byte> live = module.live();
    std::fill(std::ranges::copy(module.initial, live.begin()).out, live.end(), std::byte{});
  }
  for (const auto& [id, offset, bytes, own_addresses] : values) {
    const auto module = std::ranges::find(travelling, id, [](const Module& one) { return one.id; });
    if (module == travelling.end())
      continue;  // It began to travel after the globals were captured.
    const std::span<std::byte> live = module->get().live();
    TARN_CHECK(offset <= live.size() && bytes.size() <= live.size() - offset);
    std::ranges::copy(bytes, live.data() + offset);
    for (const std::uint64_t at : own_addresses) {
      TARN_CHECK(at < bytes.size() && bytes.size() - at >= sizeof(Word));
      Word word = 0;
      std::memcpy(&word, &bytes[at], sizeof word);
      word += thread_pointer();
      std::memcpy(live.data() + offset + at, &word, sizeof word);
    }
  }
}

std::vector<globals::Range> thread_local_places() {
  std::vector<globals::Range> places;
  for (const Module& module : modules()) {
    const Word begin = thread_pointer() + module.distance;
    places.push_back({begin, begin + module.size});
  }
  return places;
}

std::string explain_thread_local_write(const std::byte* address) {
  std::string variable = "a thread_local variable";
  for (const Module& module : modules()) {
    const Word offset = reinterpret_cast<Word>(address) - thread_pointer() - module.distance;
    if (offset >= module.size) continue;
    if (const std::optional<std::string> name = globals::name_thread_local(module.object, offset))
      variable = fmt::format("the thread_local variable `{}`", *name);
    if (module.library != nullptr)
      return fmt::format("the body writes {} of {}. {}", variable, module.object.file_name(),
                         globals::kCureForLibrary);
  }
  return fmt::format(
      "the body writes {}, which the next iteration could read. Make it a local variable of the "
      "body, or static if it is a constant",
      variable);
}

ThreadLocalWatch& ThreadLocalWatch::of_this_thread() {
  if (watch == nullptr) watch = new ThreadLocalWatch;  // Threads that run bodies never end.
  if (thread_local_places() != watch->places_) watch->survey();
  return *watch;
}

void ThreadLocalWatch::survey() {
  protect(false);
  places_ = thread_local_places();
  pages_.clear();
  compared_.clear();
  const auto page = static_cast<std::size_t>(getpagesize());
  for (const Module& module : modules()) {
    const std::span<std::byte> live = module.live();
    const std::size_t before = std::min(-reinterpret_cast<Word>(live.data()) % page, live.size());
    const std::size_t whole = (live.size() - before) / page * page;
    if (whole > 0) pages_.push_back(live.subspan(before, whole));
    for (const std::span<std::byte> edge : {live.first(before), live.subspan(before + whole)})
      if (!edge.empty()) compared_.push_back({edge, {edge.begin(), edge.end()}});
  }
}

void ThreadLocalWatch::load(const std::vector<ThreadValues>& values, bool may_change) {
  if (is_protected_ && !may_change && values == loaded_ && find_change() == nullptr) return;
  protect(false);
  assign_thread_locals(loaded_ = values);
  written_ = nullptr;
  for (auto& [live, loaded] : compared_) std::ranges::copy(live, loaded.begin());
  if (!may_change) protect(true);
}

const std::byte* ThreadLocalWatch::compare() const {
  for (const auto& [live, loaded] : compared_) {
    if (std::memcmp(live.data(), loaded.data(), live.size()) != 0)
      return &*std::ranges::mismatch(live, loaded).in1;
  }
  return written_;
}

void ThreadLocalWatch::protect(bool is_protected) {
  is_protected_ = is_protected;
  for (const std::span<std::byte> pages : pages_)
    TARN_CHECK(mprotect(pages.data(), pages.size(), PROT_READ | (is_protected ? 0 : PROT_WRITE)) ==
               0);
}

bool ThreadLocalWatch::allow_write(const void* address) {
  const auto holds_it = [address](std::span<std::byte> pages) {
    return reinterpret_cast<Word>(address) - reinterpret_cast<Word>(pages.data()) < pages.size();
  };
  if (watch == nullptr || !watch->is_protected_ || std::ranges::none_of(watch->pages_, holds_it))
    return false;
  watch->written_ = static_cast<const std::byte*>(address);
  watch->protect(false);
  return true;
}

}  // namespace tarn::ambient
