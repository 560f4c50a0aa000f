# Builds with -DTARN_SANITIZE=address,undefined or =thread, as `./run sanitize` does.
# That finds bad accesses and races which leave every test passing. It is off because such a build
# is slower, by a factor that was not measured, and Python can't load it. Turn it on to check a
# change. See journal/sanitizers-and-fuzzing.md.
set(TARN_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

# Marks a target whose frames may be on a fiber when it is suspended or abandoned. ThreadSanitizer
# keeps a call stack of its own, which can't follow those jumps, so such frames stay off it. Their
# accesses are still checked.
function(tarn_runs_on_fibers target scope)
  if(TARN_SANITIZE STREQUAL thread)
    target_compile_options(${target} ${scope} --param=tsan-instrument-func-entry-exit=0)
  endif()
endfunction()

if(NOT TARN_SANITIZE)
  return()
endif()

set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -gz")  # Line tables only, compressed.
set(TARN_TEST_TIMEOUT 900)
add_compile_options(-fsanitize=${TARN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
add_link_options(-fsanitize=${TARN_SANITIZE})
# This check keeps a cache among the program's globals, which a worker protects from writes.
add_compile_options(-fno-sanitize=vptr)
if(TARN_SANITIZE STREQUAL thread)
  add_compile_options(-Wno-tsan)  # About fences in Asio, which locks besides.
endif()

# Tarn rides out a node or worker that a sanitizer ends, so no test need fail. Every process
# therefore reports to this folder, which must stay empty.
set(TARN_SANITIZER_REPORTS ${PROJECT_BINARY_DIR}/sanitizer-reports)
file(MAKE_DIRECTORY ${TARN_SANITIZER_REPORTS})
add_library(tarn_sanitizer_options OBJECT ${CMAKE_CURRENT_LIST_DIR}/sanitizer_options.cpp)
target_compile_definitions(tarn_sanitizer_options PRIVATE REPORTS="${TARN_SANITIZER_REPORTS}")
target_compile_options(tarn_sanitizer_options PRIVATE -fno-sanitize=all)
if(TARN_SANITIZE STREQUAL thread)
  target_sources(tarn_sanitizer_options PRIVATE ${CMAKE_CURRENT_LIST_DIR}/trial_writes.cpp
                                                ${CMAKE_CURRENT_LIST_DIR}/timed_locks.cpp)
  target_compile_options(tarn_sanitizer_options PRIVATE -O2)  # For its tail calls.
  target_link_options(tarn_sanitizer_options INTERFACE LINKER:--sort-section=alignment)
  foreach(name __tsan_write1 __tsan_write2 __tsan_write4 __tsan_write8 __tsan_write16
               __tsan_write_range memcpy memmove memset)
    target_link_options(tarn_sanitizer_options INTERFACE LINKER:--wrap=${name})
  endforeach()
endif()
set(TARN_IN_EXECUTABLES $<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>)
link_libraries($<${TARN_IN_EXECUTABLES}:tarn_sanitizer_options>)
