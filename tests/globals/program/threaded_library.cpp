#include <pthread.h>

#include "library.hpp"

int pool_size = 1;

void set_pool_size(int size) {
  pthread_t thread{};
  if (pthread_create(
          &thread, nullptr, [](void* nothing) { return nothing; }, nullptr) == 0)
    pthread_join(thread, nullptr);
  pool_size = size;
}

int get_pool_size() { return pool_size; }
