# A program connects to one cluster under one policy. So library_test starts the clusters, and runs
# these programs on them.
add_executable(first-program programs/first_program.cpp)
target_link_libraries(first-program PRIVATE tarn::tarn)

file(GLOB scenarios CONFIGURE_DEPENDS scenarios/*.cpp)
add_executable(library-scenarios ${scenarios})
target_link_libraries(library-scenarios PRIVATE tarn::tarn tarn_test_support GTest::gmock)
target_compile_options(library-scenarios PRIVATE -g0)
set_target_properties(library-scenarios PROPERTIES UNITY_BUILD OFF)  # Loops take most of the time.

add_library(other-libm SHARED programs/other_libm.cpp)
add_library(statistics-library SHARED programs/statistics_library.cpp)
target_link_libraries(statistics-library PUBLIC other-libm)
set_target_properties(other-libm statistics-library
                      PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

set_target_properties(first-program library-scenarios
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

tarn_test(library tarn_test_support)
target_compile_definitions(library_test PRIVATE
  FIRST_PROGRAM="$<TARGET_FILE:first-program>"
  FIRST_PROGRAM_OUTPUT="${CMAKE_CURRENT_SOURCE_DIR}/programs/first_program.out"
  PROGRAMS="${PROJECT_BINARY_DIR}/tests/guarded-"
  SCENARIOS="$<TARGET_FILE:library-scenarios>")
add_dependencies(library_test first-program library-scenarios)

foreach(name tables mathematics library_state statics system_libraries linear_algebra mutable_member
             initialisers disguised)
  add_executable(guarded-${name} programs/${name}.cpp)
  target_link_libraries(guarded-${name} PRIVATE tarn::tarn)
  set_target_properties(guarded-${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(library_test guarded-${name})
endforeach()
target_link_libraries(guarded-mathematics PRIVATE -Wl,--no-as-needed statistics-library)
target_link_libraries(guarded-library_state PRIVATE statistics-library)
target_link_libraries(guarded-statics PRIVATE statistics-library)
target_link_libraries(guarded-system_libraries PRIVATE blas gsl mpfr udunits2 netcdf)

add_library(openblas-model SHARED programs/openblas_model.cpp)
set_target_properties(openblas-model PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(guarded-linear_algebra PRIVATE openblas-model)
