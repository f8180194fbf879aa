set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

# The tests are some fifty programs, and a change to a low layer links them all again.
find_program(MOLD ld.mold)
if(MOLD AND NOT CMAKE_CROSSCOMPILING)
  add_link_options(-fuse-ld=mold)
endif()

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
# GCC 14 reports these falsely in Eigen and the standard library.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 13)
  add_compile_options(-Wno-maybe-uninitialized -Wno-array-bounds -Wno-stringop-overflow
                      -Wno-stringop-overread -Wno-dangling-reference)
endif()

# Every copy of the engine must give the same bits on every processor: no fused multiply-add, and
# no vector code that Eigen chooses by instruction set.
add_compile_options(-ffp-contract=off -fno-math-errno)
add_compile_definitions(EIGEN_DONT_VECTORIZE EIGEN_DONT_PARALLELIZE)

if(WAM_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # GCC 12 reports these falsely in the standard library once it is instrumented.
  add_compile_options(
    "$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-array-bounds;-Wno-stringop-overflow>")
  # oneTBB's flow graph casts each task after it has destroyed it.
  set_source_files_properties(src/recording/pipeline.cc PROPERTIES COMPILE_OPTIONS
                              -fno-sanitize=vptr)
  # Instrumented, its flattened functions take over seven minutes to compile.
  set_source_files_properties(src/engine/estimation/fault_scales.cc PROPERTIES COMPILE_DEFINITIONS
                              flatten=hot)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
endif()

if(WAM_SANITIZE_THREADS)
  add_compile_options(-O1 -fsanitize=thread)
  # Asio has fences that it cannot follow, and the other three are as above.
  add_compile_options(-Wno-tsan -Wno-maybe-uninitialized -Wno-array-bounds -Wno-stringop-overflow)
  add_link_options(-fsanitize=thread)
endif()
