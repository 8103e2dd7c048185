# An input region that rank 0 fills prevented all later page orders

- **Found by:** the tester of the page order, a model, before the switch was released.
- **Symptom:** with `--reorder-pages`, rank 0 alone filled a large region. The column strips of a later region of another size then got
  no order, in 4 of 4 runs. Results were right.
- **Cause:** after one survey has timed out in vain, the later ones of the epoch end at their first report. A row size needs two reports.
- **Fix:** a survey whose first report has a row size waits for the other ranks.
- **Cost:** a rank that alone writes a narrow column of a new region waits 0.5 s for each such size, with the switch only.
  If the first report comes from a strip that is too wide for a row size, the survey still ends at once.
- **Test:** `FirstTouches.GiveARowSizeAfterAnEarlierSurveyHasTimedOut`, in the simulator. The tester's script depends on the survey's timeout, which a busy machine can reach.
