//! CSV files.

pub struct Table {
    /// Without comments and empty rows.
    pub rows: Vec<Row>,
    separator: char,
    has_decimal_commas: bool,
}

pub struct Row {
    pub line: usize,
    pub cells: Vec<String>,
    /// A quote has joined it with lines that are not its own.
    has_open_quote: bool,
}

impl Table {
    /// If several fit, the last is taken. A spreadsheet that writes decimal commas separates by semicolons.
    const SEPARATORS: [char; 4] = [' ', '\t', ',', ';'];

    /// For a table that may have no header. Its separator is the one that finds most numbers.
    pub fn parse(text: &str) -> Result<Self, String> {
        let tables = Self::SEPARATORS.map(|separator| Self::split(text, separator, is_comment));
        let numbers = |table: &Self| table.cells().filter(|cell| is_numeric(cell)).count();
        tables.into_iter().max_by_key(numbers).expect("there are four").with_closed_quotes()
    }

    /// The header is the first row that has one of the `names` of each column, and it shows the separator. Case and
    /// punctuation in a name do not matter. Returns the rows below it, the header, and the places of those columns.
    pub fn with_header<const N: usize>(
        text: &str,
        names: [&[&str]; N],
    ) -> Result<(Self, Row, [usize; N]), String> {
        let read = |is_skipped: &dyn Fn(&str, char) -> bool| {
            Self::SEPARATORS.into_iter().rev().find_map(|separator| {
                let mut table = Self::split(text, separator, |line| is_skipped(line, separator));
                let mut above_data = table.rows.iter().take_while(|row| !row.has_data()).enumerate();
                let (at, columns) = above_data.find_map(|(at, row)| Some((at, row.columns(names)?)))?;
                table.rows.drain(..at);
                Some((table, columns))
            })
        };
        let is_header = |line: &str, separator| {
            Self::split(line, separator, |_| false).rows.iter().any(|row| row.columns(names).is_some())
        };
        // A header may look like a comment, as when its first column is `#`.
        let (table, columns) = read(&|line, _| is_comment(line))
            .or_else(|| read(&|line, separator| is_comment(line) && !is_header(line, separator)))
            .ok_or_else(|| {
                format!("no row above the data names the columns {}", names.map(|names| names[0]).join(", "))
            })?;
        let mut table = table.with_closed_quotes()?;
        let header = table.rows.remove(0);
        Ok((table, header, columns))
    }

    fn split(text: &str, separator: char, is_skipped: impl Fn(&str) -> bool) -> Self {
        // Comments are blanked, and not removed, so that lines keep their numbers.
        let text = text.replace("\r\n", "\n");
        let lines = text.split(['\r', '\n']).map(|line| if is_skipped(line) { "" } else { line });
        // The library takes a quote only at the very start of a cell.
        let text =
            Vec::from_iter(lines).join("\n").replace(&format!("{separator} \""), &format!("{separator}\""));
        let mut settings = csv::ReaderBuilder::new();
        settings.delimiter(separator as u8).has_headers(false).flexible(true).trim(csv::Trim::All);
        let (mut reader, mut record, mut rows) =
            (settings.from_reader(text.as_bytes()), csv::StringRecord::new(), Vec::new());
        while reader.read_record(&mut record).expect("it is text in memory, and rows may have any length") {
            // A record's position is the end of the one before, ahead of any line breaks between them.
            let at = record.position().expect("it was read from text");
            let written = &text[at.byte() as usize..reader.position().byte() as usize];
            let line = at.line() as usize + written.bytes().take_while(|&it| it == b'\n').count();
            let cells = record.iter().filter(|cell| separator != ' ' || !cell.is_empty());
            let has_open_quote = has_open_quote(written, &record, separator);
            rows.push(Row { line, cells: cells.map(str::to_owned).collect(), has_open_quote });
        }
        rows.retain(|row| row.filled().next().is_some());
        let table = Self { rows, separator, has_decimal_commas: false };
        let has_comma = |cell: &String| cell.contains(',') && is_numeric(cell);
        Self { has_decimal_commas: separator == ';' && table.cells().any(has_comma), ..table }
    }

    fn with_closed_quotes(self) -> Result<Self, String> {
        match self.rows.iter().find(|row| row.has_open_quote) {
            Some(row) => {
                Err(format!("line {} opens a quote, and does not close it before the next row", row.line))
            }
            None => Ok(self),
        }
    }

    fn cells(&self) -> impl Iterator<Item = &String> {
        self.rows.iter().flat_map(|row| &row.cells)
    }

    /// If so, a cell that has a space or is empty shifts all later ones.
    pub fn is_separated_by_spaces(&self) -> bool {
        self.separator == ' '
    }

    pub fn number(&self, row: &Row, column: usize) -> Result<f64, String> {
        let cell = row.cell(column);
        let wrong = |problem| format!("line {}, column {}: \"{cell}\" {problem}", row.line, column + 1);
        if self.has_decimal_commas && cell.contains('.') {
            return Err(wrong("has a point, and other numbers have decimal commas; use only one of them"));
        }
        let number = if self.has_decimal_commas { cell.replace(',', ".").parse() } else { cell.parse() };
        number
            .ok()
            .filter(|it: &f64| it.is_finite())
            .ok_or_else(|| wrong("is not a plain number, such as 21.5"))
    }
}

impl Row {
    pub fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    fn columns<const N: usize>(&self, names: [&[&str]; N]) -> Option<[usize; N]> {
        let plain = |name: &str| name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
        let column = |names: &&[&str]| {
            self.cells.iter().position(|cell| names.iter().any(|name| plain(name) == plain(cell)))
        };
        names.iter().map(column).collect::<Option<Vec<_>>>()?.try_into().ok()
    }

    /// The columns that are not empty.
    pub fn filled(&self) -> impl Iterator<Item = usize> {
        (0..self.cells.len()).filter(|&column| !self.cells[column].is_empty())
    }

    /// Whether it has a number, or a spreadsheet's error in place of one.
    pub fn has_data(&self) -> bool {
        self.cells.iter().any(|cell| is_numeric(cell) || is_error(cell))
    }
}

/// A quoted cell may have several lines, so the library reads on to the next quote or the end of the file. Two stray quotes
/// look like such a cell, and are told from it by the row of numbers between them.
fn has_open_quote(written: &str, record: &csv::StringRecord, separator: char) -> bool {
    let is_row = |line: &str| line.split(separator).filter(|cell| is_numeric(cell.trim())).count() > 1;
    let has_row = |cell: &str| cell.lines().any(is_row);
    written.trim().contains('\n') && (written.matches('"').count() % 2 == 1 || record.iter().any(has_row))
}

fn is_comment(line: &str) -> bool {
    let line = line.trim();
    let (first, rest) = line.split_once(Table::SEPARATORS).unwrap_or((line, ""));
    let is_hidden_number = first.starts_with("###") && is_numeric(rest.trim());
    line.starts_with('#') && !is_error(first) && !is_hidden_number
}

/// With any marks for decimals and thousands.
fn is_numeric(cell: &str) -> bool {
    cell.replace([',', '.'], "").parse::<f64>().is_ok()
}

/// Such as `#DIV/0!`, `#NAME?` or `#WERT!`. They differ by language, but only the one for a missing value lacks such an end.
fn is_error(cell: &str) -> bool {
    let is_shouted = cell.len() > 2 && cell.ends_with(['!', '?']) && cell == cell.to_uppercase();
    cell.starts_with('#') && is_shouted || cell.starts_with("#N/") || cell == "#NV"
}
