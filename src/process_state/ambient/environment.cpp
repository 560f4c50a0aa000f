#include "process_state/ambient/environment.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include "base/check.hpp"
#include "process_state/globals/linking.hpp"
#include "process_state/globals/start.hpp"

namespace tarn::ambient {
namespace {

char** runtimes_environ = nullptr;
void* closed_page = nullptr;

}  // namespace

void hide_environment() {
  closed_page = mmap(nullptr, globals::page_size(), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TARN_CHECK(closed_page != MAP_FAILED);
  char*** volatile programs = &environ;  // This library's own `environ` is about to change.
  runtimes_environ = *programs;
  const globals::Start& start = globals::start();
  for (const globals::Object& object : globals::loaded_objects()) {
    const globals::Address place = object.range().begin;
    if (find_range(start.own_modules, place + 1) == nullptr &&
        find_range(start.system_modules, place + 1) == nullptr)
      globals::rebind(object, globals::address_of(programs),
                      globals::address_of(&runtimes_environ));
  }
  *programs = static_cast<char**>(closed_page);
}

bool is_hidden_environment(const void* address) {
  return closed_page != nullptr &&
         globals::page_of(globals::address_of(address)) == globals::address_of(closed_page);
}

}  // namespace tarn::ambient
