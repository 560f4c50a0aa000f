#include <pthread.h>
#include <unistd.h>

#include <cstdlib>

#include "library.hpp"

namespace {

int pool_size = 1;

void* keep_busy(void* /*nothing*/) {
  while (true) usleep(1000);
}

[[gnu::constructor]] void start_pool() {
  pthread_t thread{};
  if (std::getenv("POOL") != nullptr) pthread_create(&thread, nullptr, keep_busy, nullptr);
}

}  // namespace

void set_pool_size(int size) {
  pthread_t thread{};
  if (pthread_create(
          &thread, nullptr, [](void* nothing) { return nothing; }, nullptr) == 0)
    pthread_join(thread, nullptr);
  pool_size = size;
}

int get_pool_size() { return pool_size; }
