# A rank that failed inside tdm_finalize_worker read the previous barrier's reductions

Finding: `kill_in_finalize_reduction`, by the tester of the core (a model).

- **Symptom.** The replayed rank read 9 instead of the sum 3000, with status 0.
- **Cause.** The node gave every finalized rank the results from before the final barrier. Only a rank that starts again
  in `main` resumes there.
- **Fix.** A restored rank gets the final barrier's results. It has no cost.
- **Test.** The script.
