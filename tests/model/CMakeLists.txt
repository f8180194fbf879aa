# model_test(NAME holds|breaks NODES CUTS EPOCHS [DEFINITION...]); docs/consensus.md has larger ones.
function(model_test name)
  add_test(NAME Model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${ARGN})
endfunction()

if(NOT WAM_SANITIZE)
  model_test(ChangesOfElectors holds 4 3 2)
  model_test(RivalFoundings holds 4 2 3)
  model_test(GoingOnWithoutAnElector holds 3 3 3 ORDERS)
  model_test(CatchesFoundersFromTheSettings breaks 4 3 2 PLANT_FOUNDERS_FROM_SETTINGS)
  model_test(CatchesAForgottenPromise breaks 3 2 3 ORDERS PLANT_PROMISE_NOT_SYNCED)
endif()
