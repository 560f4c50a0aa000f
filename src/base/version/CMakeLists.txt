# The script runs in every build, so no list of its inputs can be out of date.
set(folder ${PROJECT_BINARY_DIR}/version)
add_custom_target(tarn_fingerprints
  COMMAND ${CMAKE_COMMAND} -D SOURCE=${PROJECT_SOURCE_DIR} -D RELEASE=${PROJECT_VERSION}
          -D OUTPUT=${folder} -P ${PROJECT_SOURCE_DIR}/cmake/fingerprints.cmake
  BYPRODUCTS ${folder}/of_library.cpp ${folder}/of_program.cpp
  COMMENT "Checking the fingerprints")

tarn_part(version)
target_sources(tarn_version PRIVATE ${folder}/of_library.cpp)
add_library(tarn_program_version OBJECT ${folder}/of_program.cpp)
add_dependencies(tarn_version tarn_fingerprints)
add_dependencies(tarn_program_version tarn_fingerprints)
set_target_properties(tarn_version tarn_program_version PROPERTIES UNITY_BUILD OFF)
