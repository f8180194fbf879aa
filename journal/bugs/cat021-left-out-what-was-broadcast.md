# CAT021 left out, or denied, what was broadcast

**Found by** independent testers (models), with the scripts below. The last three rows were their leads.

| how it showed | cause | fix |
|---|---|---|
| `audit5/version_1_code_missing_from_cat021`: no squawk or selected altitude | Only version 2's messages were read. | Type 23's squawk joins the emergency status, so the stored report keeps its layout. Type 29's subtype 0 is read. |
| `audit5/cat021_integrity_category_left_out`: every position had "no integrity" | I021/090 lacked its fourth octet. | It has the PIC, for versions 0 to 2. |
| `field5/gnss_height_missing_from_cat021`: no height for type 20 | I021/140 needed a pressure altitude. | Types 20 to 22 give it. |
| I021/260 for an empty advisory | The message was passed on unread. | It must hold an advisory. |
| I021/200 had states with no meaning, and never a change of intent | Neither was handled. | Such states are a general emergency, as in the JSON. The velocity's flag is passed on. |
| No report of an aircraft that wavers across a zone boundary from its first position | Its steps were measured near latitude 0. | They are measured near the station. |

The PIC's table was checked against several public decoders. Decoders differ on types 20 to 22: pyModeS has read them as metres. We code them as the pressure altitude, as dump1090 does, and had no real frame.

**Cost.** Up to 3 bytes a record for the PIC.

**Tests.** `Asterix.AnAdsbReportHasItsPositionIntegrityCategory` and `AnAdsbReportHasWhatOlderAndSimplerSetsBroadcast`; `Downlink.Version1sCodeJoinsItsEmergencyStatus` and `AnAircraftThatWaversAcrossAZoneBoundary…`.
