# A full black box deleted the wrong things, or stopped for good

A model that stressed the operator's tools from outside found it.

| Find | How it showed | Cause |
|---|---|---|
| `stress5-new-code-evicts-marks` | Four releases deleted a mark that filled 7% of the box. | Deleting steps did not free their code until later, so the loop went on to the marks. |
| `stress5-old-code-stops-black-box` | After five releases nothing was recorded again. | All of a generation's code counted as indispensable. |
| `stress5-eviction-takes-newest-steps` | A quiet shard kept 7 s, and a busy one 40 s. | Files were ranked by their starts, and a quiet shard's file spanned ten minutes. |

**Fix.** Each file of steps knows the plan and code that it needs, and those go with the last file that needs them, inside the one loop that makes room. Files are ranked by their ends. A file is closed when its code changes, or when a sixteenth of the box has been written since it began. Code that only incidents and marks need counts towards their half once it leaves no room for the next block.

**Options.** Freeing code by time, as before, fails since one old mark pins every later version. A list beside each file would need a further synced write. Since a file now has one set of codes, its first label can name them.

**Elsewhere.** Incidents, and the plans of earlier generations, go through the same loop. A block that can never fit stopped every shard's recording; it is now left out, with no deletion in vain, and `status` says so. Code that could be freed no longer counts as lasting when the disk is nearly full. That was predicted, and has no test.

**Tests.** The five `black_box.Storing` tests, one of them random. All failed before.

**Cost.** `Label` has the codes in format 5. A node reads one label of each file when it opens its box. A file of format 4 still pins all code of its generation that was used after it began. Quiet shards have more, smaller files.

**A bug that the fix caused.** At first that code always counted, and the manual was reworded to allow it. A model testing the fix found that three small marks under three large releases then lost one mark to ordinary steps (`fix6-marks-go-before-ordinary-steps`). The code now counts only if deleting every ordinary step would not make room, and the manual has its promise back. Never counting it would let marks stop the recording for good. The test is `Storing.OrdinaryStepsGoBeforeSmallMarksWithLargeCode`.
